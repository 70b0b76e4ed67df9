# The image of coordinators, workers and clients. In the repository's root:
#   docker build --file deploy/Dockerfile --tag headrace .
# Add your stages' libraries in an image that starts FROM this one.

# Clients must use the same minor version.
ARG PYTHON_VERSION=3.11

FROM python:${PYTHON_VERSION}-slim AS build
WORKDIR /source
COPY pyproject.toml README.md requirements.lock ./
COPY src src
RUN python -m venv /opt/headrace \
    && /opt/headrace/bin/pip install --no-cache-dir --constraint requirements.lock ".[media,profile]"

FROM python:${PYTHON_VERSION}-slim
COPY --from=build /opt/headrace /opt/headrace
RUN useradd --create-home --uid 1000 headrace
ENV PATH=/opt/headrace/bin:$PATH
USER 1000
WORKDIR /home/headrace
ENTRYPOINT ["headrace"]
