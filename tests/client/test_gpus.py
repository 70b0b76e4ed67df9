"""The resource "gpu" assigns devices."""

import psutil
import pytest

from headrace import ConfigurationError, LocalCluster
from headrace.client.machine import detect_gpus, select_gpus


@pytest.mark.parametrize(
    ("variable", "expected_names"),
    [(None, ["0", "1"]), ("", []), ("3, GPU-8932f937", ["3", "GPU-8932f937"]), ("2,-1,1", ["2"])],
)
def test_variable_takes_precedence_over_device_files(
    tmp_path, monkeypatch, variable, expected_names
):
    (tmp_path / "dev").mkdir()
    for name in ("nvidia4", "nvidia7", "nvidiactl", "nvidia-uvm"):
        (tmp_path / "dev" / name).touch()
    monkeypatch.delenv("CUDA_VISIBLE_DEVICES", raising=False)
    if variable is not None:
        monkeypatch.setenv("CUDA_VISIBLE_DEVICES", variable)

    assert detect_gpus(tmp_path) == expected_names


def test_local_workers_get_different_devices(monkeypatch):
    monkeypatch.setenv("CUDA_VISIBLE_DEVICES", "1,3,5,7,9")

    with LocalCluster(2, memory="512MiB", resources={"gpu": 2}) as cluster:
        environments = [psutil.Process(pid).environ() for pid in cluster.process_ids[1:]]

    assert [environment["CUDA_VISIBLE_DEVICES"] for environment in environments] == ["1,3", "5,7"]


def test_offering_more_devices_than_exist_is_refused(monkeypatch):
    monkeypatch.setenv("CUDA_VISIBLE_DEVICES", "0,1")

    with pytest.raises(ConfigurationError, match=r"gpu=3 .* only 2 GPUs"):
        LocalCluster(3, resources={"gpu": 1})


def test_offering_devices_without_any_is_a_warning(monkeypatch, caplog):
    monkeypatch.setenv("CUDA_VISIBLE_DEVICES", "")

    assert select_gpus(1) == []
    assert "no NVIDIA GPU is visible" in caplog.text
