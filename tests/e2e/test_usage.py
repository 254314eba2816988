"""What the program says to someone who does not know it yet."""

import re
import subprocess

import pytest

from harness import ROOT, TARIFF


def run(*arguments):
    return subprocess.run([TARIFF, *arguments], capture_output=True, text=True, env={})


def test_the_version_is_the_newest_release_in_the_changelog():
    newest = re.search(r"^## (\d.+)", (ROOT / "CHANGELOG.md").read_text(), re.M)[1]
    assert run("--version").stdout == f"tariff {newest}\n"


@pytest.mark.parametrize("words", [["stauts"], ["policy", "aply"], ["certs", "--hots"]])
def test_a_misspelt_word_is_named(words):
    result = run(*words)
    assert result.returncode == 2 and words[-1] in result.stderr


@pytest.mark.parametrize(
    "words, choice", [([], "status"), (["price"], "clear"), (["price", "0.1"], "set"), (["store"], "backup")]
)
def test_a_missing_command_is_answered_with_the_choices(words, choice):
    result = run(*words)
    assert result.returncode == 2 and re.search(f"takes one of:.* {choice}", result.stderr)


@pytest.mark.parametrize(
    "flags, cause",
    [
        ("--regoin east", "--regoin"),
        ("--region east", "is required"),
        ("--region e --class c --number 0 --matchers 127.0.0.1:1 --ranker fennel --certs absent", "absent"),
    ],
)
def test_both_host_programs_exit_with_2_on_bad_input(flags, cause):
    for program in ([TARIFF, "host"], [f"{TARIFF}-host"]):
        result = subprocess.run(program + flags.split(), capture_output=True, text=True, env={}, timeout=60)
        assert result.returncode == 2 and cause in result.stderr


@pytest.mark.parametrize("words", [["coordinator", "--name"], ["relay", "--name"], ["budget", "0.5", "-m"]])
def test_text_that_is_not_utf_8_is_bad_input(words):
    result = run(*words, "Zoë".encode("latin-1"), "--certs", "absent")
    assert result.returncode == 2 and "not UTF-8" in result.stderr
