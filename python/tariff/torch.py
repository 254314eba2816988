"""Serves PyTorch models."""

import threading
from collections.abc import Callable, Mapping
from contextlib import suppress
from typing import Any

import torch

from tariff import _scorer
from tariff._arrays import Array
from tariff._errors import DeviceLost
from tariff._inputs import Input

__all__ = ["Scorer"]

# How far kernels for different shapes may disagree, as a share of the largest score.
FULL_ROUNDING, HALF_ROUNDING = 1e-4, 0.05


def _evaluate(module: torch.nn.Module) -> None:
    # A module of torch.export keeps the mode that it was exported in.
    with suppress(NotImplementedError):
        module.eval()


class Scorer(_scorer.Scorer):
    """As tariff.Scorer, for a model that takes and returns tensors on `device`.

    A module, or the module of a method, is moved there, and by default `rounding` follows its weights'
    precision. Any module that the model calls is put in evaluation mode.
    """

    def __init__(self, model: Callable[..., Any], inputs: Mapping[str, Input], *, listwise: bool,
                 device: str | torch.device = "cpu", batch_items: int = 4096,
                 rounding: float | None = None) -> None:
        self._device = torch.device(device)
        half = False
        module = getattr(model, "__self__", model)
        self._hides_modules = not isinstance(module, torch.nn.Module)
        if isinstance(module, torch.nn.Module):
            _evaluate(module.to(self._device))
            half = any(it.dtype in (torch.float16, torch.bfloat16) for it in module.parameters())
        if rounding is None:
            rounding = HALF_ROUNDING if half else FULL_ROUNDING
        super().__init__(model, inputs, listwise=listwise, batch_items=batch_items, rounding=rounding)

    def prepare(self) -> None:
        if self._hides_modules:
            own = threading.current_thread()
            hook = torch.nn.modules.module.register_module_forward_pre_hook(
                lambda module, _: _evaluate(module) if threading.current_thread() is own else None)
            # The trials say why a run fails.
            with hook, suppress(Exception):
                self._scores([self._sample])
        super().prepare()

    def _run(self, arguments: dict[str, Array]) -> tuple[Array, float | None]:
        if self._device.type != "cuda":
            return self._forward(arguments).cpu().numpy(), None
        try:
            with torch.cuda.device(self._device):
                began, ended = torch.cuda.Event(enable_timing=True), torch.cuda.Event(enable_timing=True)
                began.record()
                scores = self._forward(arguments).to("cpu", non_blocking=True)
                ended.record()
                ended.synchronize()
                return scores.numpy(), began.elapsed_time(ended) / 1e3
        except Exception as error:
            # After a failed assertion in a kernel, every later CUDA call fails too.
            try:
                torch.cuda.synchronize(self._device)
            except RuntimeError:
                raise DeviceLost(f"{self._device} has failed. Check the `below` of each Ints") from error
            raise

    def _forward(self, arguments: dict[str, Array]) -> torch.Tensor:
        with torch.inference_mode():
            tensors = {name: torch.from_numpy(it).to(self._device, non_blocking=True)
                       for name, it in arguments.items()}
            output = self._model(**tensors)
            if not isinstance(output, torch.Tensor) or not output.is_floating_point():
                raise _scorer.not_scores(output)
            return output.detach() if output.dtype == torch.float64 else output.detach().float()
