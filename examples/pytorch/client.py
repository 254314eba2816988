"""Ranks 500 items for one user, and prints the depth and the best of them: client.py [GATEWAY]."""

import sys

import numpy as np
import tariff

ids = np.arange(1, 501)
client = tariff.Client(sys.argv[1] if sys.argv[1:] else "127.0.0.1:7400")
try:
    answer = client.rank(ids, {"price": 5 + ids % 40}, {"history": [17, 4, 230]}, value=100, answer_items=5)
except tariff.Refused as refusal:
    sys.exit(f"refused: {refusal}")
print(answer.depth, *answer.items)
