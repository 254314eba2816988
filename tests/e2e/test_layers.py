"""The direction of dependencies under src/, and the names of its types."""

import subprocess

import pytest

from harness import ROOT


def lint(src, tool="lint-layers"):
    return subprocess.run([ROOT / "tools" / tool, src], capture_output=True, text=True)


def test_each_folder_includes_only_earlier_layers():
    result = lint(ROOT / "src")
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("folder", ["tariff/economy", "tariff/gateway", "tariff/unlisted"])
def test_an_include_upwards_or_sideways_is_found(tmp_path, folder):
    (tmp_path / folder).mkdir(parents=True)
    (tmp_path / folder / "bad.cc").write_text('#include "tariff/host/host.h"\n')
    result = lint(tmp_path)
    assert result.returncode == 1 and "bad.cc" in result.stderr


def test_no_two_types_have_one_name():
    result = lint(ROOT / "src", "lint-names")
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("namespace, found", [("tariff", True), ("tariff::lab", False), ("", False)])
def test_two_types_of_one_name_are_found_only_in_one_named_namespace(tmp_path, namespace, found):
    for file, name in [("one.h", "tariff"), ("two.cc", namespace)]:
        opening = f"namespace {name}".strip()
        (tmp_path / file).write_text(f"{opening} {{\nstruct Call : Base {{\n}};\n}}  // {opening}\n")
    assert ("tariff::Call" in lint(tmp_path, "lint-names").stderr) == found
