"""A caption for each image under ./images, from an HTTP service that allows 100 open requests.

The service takes an image as the body of a POST, and answers {"caption": "..."}.

Usage: CAPTION_URL=http://host/caption headrace run examples/image_captions.py
"""

import os

import aiohttp

import headrace as hr


class Captioner:
    """Constructed in the executor's event loop. All its calls share one session."""

    def __init__(self, url):
        self.url = url
        connector = aiohttp.TCPConnector(limit=0)  # max_concurrency is the only limit.
        self.session = aiohttp.ClientSession(connector=connector, raise_for_status=True)

    async def __call__(self, row):
        # No retry loop: if the service is down or throttles, the engine backs off and tries again.
        async with self.session.post(self.url, data=row["data"]) as response:
            return {"caption": (await response.json())["caption"]}


pipeline = (
    hr.read_files("images")
    .fetch()
    .map(
        Captioner,
        fn_constructor_args=(os.environ["CAPTION_URL"],),
        max_concurrency=100,
        timeout_s=30,
    )
    .write_delta("image-captions")
)
