"""What the package raises."""


class BadRequest(ValueError):
    """The request is malformed, so sending it again will not help."""


class Refused(Exception):
    """The fleet gave no answer in time. `reason` names a `Refusal.Reason`, such as "NO_TIME"."""

    def __init__(self, reason: str, detail: str) -> None:
        super().__init__(reason, detail)
        self.reason, self.detail = reason, detail

    def __str__(self) -> str:
        return f"{self.reason}: {self.detail}"


class BadModel(Exception):
    """A model or its declaration is wrong."""


class DeviceLost(Exception):
    """The device can run nothing more for this process. A model that raises this ends `serve`."""
