"""Two ordinary PyTorch models for a shop. Their weights are random, and the same in every process.

Both take `item` and `price` of shape [batch, items], and `history` of shape [batch, length], in which 0 is
padding. Both return a score for each item.
"""

import torch
from torch import Tensor, nn

ITEMS = 100_000


class Light(nn.Module):
    """Compares each item with the mean of the user's history."""

    def __init__(self) -> None:
        super().__init__()
        self.embed = nn.Embedding(ITEMS, 32, padding_idx=0)

    def forward(self, item: Tensor, price: Tensor, history: Tensor) -> Tensor:
        taste = self.embed(history).sum(1) / (history != 0).sum(1, keepdim=True).clamp(min=1)
        return (self.embed(item) * taste[:, None]).sum(-1) - price / 100


class Heavy(nn.Module):
    """Lets each item attend to the user's history."""

    def __init__(self, width: int = 64) -> None:
        super().__init__()
        self.embed = nn.Embedding(ITEMS, width, padding_idx=0)
        self.query = nn.Linear(width, width)
        self.head = nn.Sequential(nn.Linear(2 * width, 4 * width), nn.ReLU(),
                                  nn.Linear(4 * width, 4 * width), nn.ReLU(), nn.Linear(4 * width, 1))

    def forward(self, item: Tensor, price: Tensor, history: Tensor) -> Tensor:
        items, seen = self.embed(item), self.embed(history)
        affinity = (self.query(items) @ seen.transpose(1, 2)).masked_fill(history[:, None] == 0, -1e4)
        return self.head(torch.cat([items, affinity.softmax(-1) @ seen], -1))[..., 0] - price / 100


def load() -> dict[str, nn.Module]:
    torch.manual_seed(0)
    return {"light": Light().eval(), "heavy": Heavy().eval()}
