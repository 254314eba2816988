"""Three scorers of movies for a viewer, of whom only the movies seen so far are known."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
import xgboost
from numpy.typing import NDArray

Movies = NDArray[np.int64]
Floats = NDArray[np.float32]

SCORERS = ["dot", "small", "large"]
CANDIDATES = 600
ANSWER_ITEMS = 10
DOT_FACTORS = 6
MORE_FACTORS = 24
RANK_WEIGHTS = 1 / np.log2(np.arange(ANSWER_ITEMS) + 2)


def ndcg(answer: Sequence[int] | Movies, hidden: Movies) -> float:
    hits = np.isin(answer, hidden)
    return float(RANK_WEIGHTS[: len(hits)] @ hits / RANK_WEIGHTS[: len(hidden)].sum())


def retrieve(seen: Movies) -> Movies:
    return np.setdiff1d(np.arange(CANDIDATES + len(seen)), seen)[:CANDIDATES]


@dataclass
class Catalogue:
    """A row for each movie. Movies are numbered by falling popularity."""

    factors: Floats  # singular vectors of who saw what
    shrinkage: Floats  # ridge regression's weight for each of those
    facts: Floats  # popularity, mean rating, year, and when it was mostly seen
    genres: Floats

    def dot(self, seen: Movies, movies: Movies) -> Floats:
        return self.factors[movies, :DOT_FACTORS] @ self.factors[seen, :DOT_FACTORS].sum(0)

    def features(self, scorer: str, seen: Movies, movies: Movies) -> Floats:
        """The large model also reads all the factors, and the genres."""
        facts, taste = self.facts[movies], self.facts[seen]
        columns = [self.dot(seen, movies), np.full(len(movies), len(seen)), facts, facts - taste.mean(0)]
        if scorer == "large":
            factors, viewer = self.factors[movies], self.factors[seen].sum(0)
            columns += [factors @ (viewer * self.shrinkage)]
            columns += [factors[:, :MORE_FACTORS] @ viewer[:MORE_FACTORS]]
            columns += [self.genres[movies] @ self.genres[seen].mean(0)]
            columns += [(facts - taste.mean(0)) / (taste.std(0) + 1e-3)]
        return np.column_stack(columns).astype(np.float32)


class Model:
    def __init__(self, catalogue: Catalogue, trees: dict[str, xgboost.Booster]) -> None:
        self.catalogue = catalogue
        self.trees = trees
        for booster in trees.values():
            booster.set_param("nthread", "1")

    def score(self, scorer: str, viewers: Sequence[tuple[Movies, Movies]]) -> list[Floats]:
        """Scores each viewer's movies, given as (seen, movies). The trees take them all in one call."""
        if scorer == "dot":
            return [self.catalogue.dot(seen, movies) for seen, movies in viewers]
        rows = np.vstack([self.catalogue.features(scorer, seen, movies) for seen, movies in viewers])
        scores = self.trees[scorer].inplace_predict(rows, validate_features=False)
        return np.split(scores, np.cumsum([len(movies) for _, movies in viewers[:-1]], dtype=int))
