"""A module that a stage's function imports counts without the functions that it cannot call."""

import runpy
import textwrap

import pytest

from headrace.protocol.fingerprint_components import list_changed_components
from tests.pipeline.test_fingerprint_details import get_fingerprint

NET = """
def get_scale():
    return VALUE

def build_net():
    return 1
"""
CALL = "from lazy.net import build_net; return build_net()"


@pytest.fixture
def compute_parts(tmp_path, monkeypatch):
    def compute_parts(body, net):
        (tmp_path / "lazy" / "net.py").write_text(net)
        (path := tmp_path / "stage.py").write_text(
            f"def run_stage(row):\n{textwrap.indent(body, '    ')}\n"
        )
        return get_fingerprint(runpy.run_path(str(path))["run_stage"])

    (tmp_path / "lazy").mkdir()
    (tmp_path / "lazy" / "__init__.py").touch()
    (tmp_path / "lazy" / "aliases.py").write_text("from . import net as network")
    monkeypatch.syspath_prepend(tmp_path)
    return compute_parts


def has_change(compute_parts, body, net):
    old, new = (compute_parts(body, net.replace("VALUE", value)) for value in ("1", "1.01"))
    return bool(list_changed_components(old, new))


@pytest.mark.parametrize(
    ("body", "suffix"),
    [
        (CALL, ""),
        (CALL, "if __name__ == '__main__':\n    print(get_scale(), VALUE)"),
        (CALL, "def train():\n    return get_scale(), globals()"),
        ("import lazy.net; net = lazy.net.build_net(); return row.net.eval()", ""),
        ("from lazy import net as network; return network.build_net()", ""),
    ],
)
def test_unused_function_does_not_count(compute_parts, body, suffix):
    assert not has_change(compute_parts, body, NET + suffix)


@pytest.mark.parametrize(
    "body",
    [
        "from lazy.net import get_scale; return get_scale()",
        "from lazy.net import get_scale as f; return f()",
        "import lazy.net; return lazy.net.get_scale()",
        "import lazy.net; return getattr(lazy.net, row)()",
        "import lazy.net; return row(lazy)",
        "import lazy.net as module; row.module = module",
        "from lazy import net; return net.__dict__[row]()",
        "from lazy.aliases import network as module; return getattr(module, row)()",
        "from lazy import aliases; return getattr(aliases.network, row)()",
        "global net\nfrom lazy import net",
        "from lazy import net; return eval(row)",
        "import lazy.net, subprocess; return subprocess.check_output(row)",
        "import lazy.net, sys; return getattr(sys.modules['lazy.net'], row)()",
        "import lazy.net; return row('lazy.net:get_scale')",
        "from lazy.net import build_net; return build_net.__globals__[row]()",
    ],
)
def test_function_that_the_stage_can_reach_counts(compute_parts, body):
    assert has_change(compute_parts, body, NET)


@pytest.mark.parametrize(
    "suffix",
    [
        "def build_net():\n    return apply_scale()\ndef apply_scale():\n    return get_scale()",
        "def build_net():\n    return globals()['get_' + 'scale']()",
        "SCALE = get_scale()",
        "class Net:\n    def forward(self):\n        return get_scale()",
        "@print\ndef register():\n    return VALUE",
        "def configure(value=print(VALUE)):\n    pass",
        "def __getattr__(name):\n    return VALUE",
        "if __name__ == '__main__':\n    pass\nelse:\n    SCALE = VALUE",
        "from lazy.aliases import *",
    ],
)
def test_function_that_the_module_can_reach_counts(compute_parts, suffix):
    assert has_change(compute_parts, CALL, NET + suffix)


def test_digest_of_the_whole_module_matches_too(compute_parts):
    """Release ab58ba4 has stored that one."""
    parts = compute_parts(CALL, NET)
    stored = {name: text.partition(" ")[0] for name, text in parts.items()}

    assert stored != parts
    assert list_changed_components(stored, parts) == []
