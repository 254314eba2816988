"""PyTorch models on each device that this machine has, and the manual's commands."""

import os
import re
import subprocess
import sys

import numpy as np
import pytest
from tariff import BadModel, Floats, Ints, Mask, Owner
from tariff.v1.ranker_pb2 import ScoreCall

from calls import INVALID_ARGUMENT, asked, score
from harness import BIN, ROOT

torch = pytest.importorskip("torch")

from tariff.torch import Scorer  # noqa: E402

nn = torch.nn
MANUAL = ROOT / "docs/python.md"
EXAMPLE = ROOT / "examples/pytorch"
DEVICES = ["cpu"] + ["cuda"] * torch.cuda.is_available()
INPUTS = {"item": Ints("$id", "items", below=50), "real": Mask("seen"), "owner": Owner(),
          "seen": Ints("seen", "batch", "length", below=50, shortest=1, longest=12, pad=0)}
torch.set_num_threads(1)


class Transformer(nn.Module):
    """Encodes each user's history once. With `flaw`, it makes a common mistake."""

    def __init__(self, flaw=None):
        super().__init__()
        torch.manual_seed(0)
        self.flaw = flaw
        self.embed = nn.Embedding(50, 16)
        self.encode = nn.TransformerEncoderLayer(16, 2, 32, batch_first=True)

    def forward(self, item, seen, real, owner):
        items = self.embed(item)
        if self.flaw == "listwise":
            items = self.encode(items[None])[0]
        user = self.encode(self.embed(seen), src_key_padding_mask=None if self.flaw == "unmasked" else ~real)
        return (items * user[owner, 0]).sum(-1)


@pytest.mark.parametrize("device", DEVICES)
@pytest.mark.parametrize("dtype, within", [(torch.float32, 1e-4), (torch.bfloat16, 0.3)])
def test_a_shared_padded_call_gives_the_models_own_scores(device, dtype, within):
    scorer = Scorer(Transformer().to(dtype), INPUTS, listwise=False, device=device, batch_items=64)
    scorer.prepare()
    rng = np.random.default_rng(0)
    lists = [(rng.permutation(50)[:items], rng.integers(0, 50, length))
             for items, length in [(9, 1), (1, 12), (40, 5), (30, 7)]]
    requests = [asked(ids.tolist(), {}, {"seen": seen}) for ids, seen in lists]
    *outcomes, (code, text) = score(scorer, *requests, asked([50], {}, {"seen": [1]}))
    assert code == INVALID_ARGUMENT and "0 to 49" in text
    model = Transformer().eval()
    for (ids, seen), scores in zip(lists, outcomes, strict=True):
        history = torch.tensor(seen)[None]
        own = model(torch.tensor(ids), history, history >= 0, [0])
        assert scores == pytest.approx(own.tolist(), abs=within)


@pytest.mark.parametrize("device", DEVICES)
@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("flaw, cause", [("listwise", "listwise=True"), ("unmasked", "ignores padding")])
def test_a_transformer_that_belies_its_declaration_is_refused(device, dtype, flaw, cause):
    with pytest.raises(BadModel, match=cause):
        Scorer(Transformer(flaw).to(dtype), INPUTS, listwise=False, device=device).prepare()


@pytest.mark.parametrize("device", DEVICES)
@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_attention_over_the_list_must_take_the_batch_first(device, dtype):
    def prepare(batch_first):
        torch.manual_seed(0)
        layers = nn.Embedding(50, 16), nn.TransformerEncoderLayer(16, 2, 32, batch_first=batch_first)
        model = nn.Sequential(*layers, nn.Linear(16, 1)).to(dtype)
        inputs = {"input": Ints("$id", "batch", "items", below=50)}
        Scorer(model, inputs, listwise=True, device=device).prepare()

    prepare(batch_first=True)
    with pytest.raises(BadModel, match="batch_first=True"):
        prepare(batch_first=False)


@pytest.mark.parametrize("device", DEVICES)
def test_scores_keep_their_64_bits(device):
    scorer = Scorer(lambda x: x.double() + 1.7e9, {"x": Floats("x", "items")}, listwise=False, device=device)
    assert score(scorer, asked([1, 2], {"x": [0., 60.]})) == [[1.7e9, 1.7e9 + 60]]


def test_a_modules_method_runs_in_evaluation_mode():
    """In training mode, this would scale each list by its own mean and variance, and pass every trial."""
    scorer = Scorer(nn.BatchNorm1d(1, eps=1e-12).forward, {"input": Floats("x", "items", 1)}, listwise=True)
    scorer.prepare()
    assert score(scorer, asked([1, 2], {"x": [3., 5.]})) == [[3, 5]]


def test_so_does_a_module_inside_a_function():
    module = nn.Sequential(nn.BatchNorm1d(1, eps=1e-12))
    scorer = Scorer(lambda x: module(x), {"x": Floats("x", "items", 1)}, listwise=True)
    scorer.prepare()
    assert score(scorer, asked([1, 2], {"x": [3., 5.]})) == [[3, 5]]


def test_an_exported_module_is_served():
    exported = torch.export.export(nn.ReLU(), (), {"input": torch.ones(3)},
                                   dynamic_shapes={"input": {0: torch.export.Dim.AUTO}})
    scorer = Scorer(exported.module(), {"input": Floats("x", "items")}, listwise=True)
    scorer.prepare()
    assert score(scorer, asked([1, 2], {"x": [3., -5.]})) == [[3, 0]]


@pytest.mark.parametrize("model, cause", [
    (lambda x: {"click": x}, "returned dict"),
    (lambda x: x.argsort(), "returned torch.int64"),
    (lambda x: x @ torch.ones(11, dtype=torch.float64), r"x: float32\[11\], the model raised RuntimeError"),
])
def test_a_wrong_output_or_dtype_is_named(model, cause):
    with pytest.raises(BadModel, match=cause):
        Scorer(model, {"x": Floats("x", "items")}, listwise=True).prepare()


if "cuda" in DEVICES:
    def test_a_call_is_charged_for_kernels_that_outlast_their_launch():
        def model(x):
            torch.cuda._sleep(100_000_000)  # cycles, so over 25 ms
            return x

        scorer = Scorer(model, {"x": Floats("x", "items")}, listwise=False, device="cuda")
        assert scorer.score(ScoreCall(requests=[asked([1], {"x": [1.]})])).took_us > 25_000

    def test_an_index_outside_a_table_loses_the_device():
        script = """if True:
            import tariff.torch, torch
            inputs = {"input": tariff.Ints("$id", "items", below=1000)}
            tariff.torch.Scorer(torch.nn.Embedding(5, 1), inputs, listwise=False, device="cuda").prepare()
        """
        result = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, timeout=120)
        assert result.returncode != 0 and "DeviceLost: cuda has failed" in result.stderr


def block(word):
    """The manual's block of code that has this word."""
    text, = (it for it in re.findall(r"```\w+\n(.*?)```", MANUAL.read_text(), re.S) if word in it)
    return text


def paste(script, folder):
    """Returns the lines that the commands print."""
    (folder / "python").symlink_to(sys.executable)
    # The page's ports are fixed, so it gets a network of its own. Its processes end with the namespace.
    alone = "unshare --map-root-user --net --pid --fork --kill-child --mount-proc".split()
    script = f'ip link set lo up\nPATH="{folder}:{BIN}:$PATH"\n' + script.replace("/tmp/", f"{folder}/")
    result = subprocess.run([*alone, "bash", "-ec", script], cwd=ROOT, stdout=subprocess.PIPE, text=True,
                            timeout=180)
    assert result.returncode == 0
    return result.stdout.splitlines()


@pytest.fixture
def right_answer(monkeypatch):
    monkeypatch.syspath_prepend(EXAMPLE)
    from shop import load

    ids = torch.arange(1, 501)
    for model, kept in zip(load().values(), (100, 5)):
        ids = ids[model(ids[None], 5 + ids[None] % 40, torch.tensor([[17, 4, 230]]))[0].topk(kept).indices]
    return " ".join(map(str, ["careful", *ids.tolist()]))


def test_the_example_ranker_gives_pytorchs_answer(tmp_path, right_answer):
    assert right_answer in paste(block("ranker.py") + "wait $RANKER", tmp_path)


def test_the_manuals_caller_and_ranker_work_together(tmp_path):
    (tmp_path / "shop.py").symlink_to(EXAMPLE / "shop.py")
    (tmp_path / "ranker.py").write_text(block("tariff.serve").replace("cuda", DEVICES[-1]))
    (tmp_path / "client.py").write_text(block("tariff.Client"))
    line, = paste(block("ranker.py").replace("python examples/pytorch/", "python /tmp/"), tmp_path)[-1:]
    assert sorted(re.findall(r"\d+", line.partition("]")[0])) == ["101", "102", "103"]


@pytest.mark.skipif(not (BIN / "tariff-host-onnx").exists() and "CI" not in os.environ,
                    reason="needs `make onnx`")
def test_the_example_export_gives_pytorchs_answer(tmp_path, right_answer):
    assert right_answer in paste(block("export.py"), tmp_path)


def test_copies_of_a_module_in_other_processes_share_an_identity_until_a_weight_differs():
    program = """if True:
        import torch, tariff.torch
        from tariff._identity import identity_of

        class Model(torch.nn.Module):
            def __init__(self):
                super().__init__()
                self.table, self.last = torch.nn.Embedding(1000, 4), torch.nn.Linear(4, 1)

            def forward(self, item):
                return self.last(torch.relu(self.table(item)))[:, 0]

        torch.manual_seed(0)
        scorer = tariff.torch.Scorer(model := Model(), {"item": tariff.Ints("$id", "items", below=1000)},
                                     listwise=False)
        scorer.prepare()
        for _ in range(2):
            print(identity_of(scorer.makeup(), b""))
            model.table.weight.data[777, 3] += 1
    """
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    one, other = (subprocess.check_output([sys.executable, "-c", program], env=environment).split()
                  for _ in range(2))
    assert one == other and one[0] != one[1]
