"""Trains the scorers on MovieLens ratings, and measures their costs and qualities.

The ratings are GroupLens Research's (F. M. Harper and J. A. Konstan, "The MovieLens Datasets: History and
Context", 2015), as R. A. Irizarry and A. Gill ship them in the R package dslabs.
"""

import csv
import subprocess
import time
from dataclasses import dataclass

import numpy as np
import xgboost

from model import ANSWER_ITEMS, SCORERS, Catalogue, Floats, Model, Movies, ndcg, retrieve

# The items that each scorer gets: the dot product, the small trees, the large trees.
DEPTHS = {
    "dot": (600,),
    "s40": (600, 40),
    "s200": (600, 200),
    "s40_l20": (600, 40, 20),
    "s200_l60": (600, 200, 60),
    "s200_l200": (600, 200, 200),
}
FOLDS = 5
RIDGE = 300


@dataclass
class Query:
    """One viewer's movies, split at random. An answer should name the hidden ones that the viewer liked."""

    seen: Movies
    hidden: Movies


class Ratings:
    def __init__(self) -> None:
        script = 'data(movielens, package = "dslabs"); write.csv(movielens, na = "0")'
        text = subprocess.run(["Rscript", "-e", script], check=True, stdout=subprocess.PIPE).stdout
        rows = list(csv.DictReader(text.decode(errors="replace").splitlines()))
        user = np.unique([int(row["userId"]) for row in rows], return_inverse=True)[1]
        ids = [int(row["movieId"]) for row in rows]
        _, movie, counts = np.unique(ids, return_inverse=True, return_counts=True)
        movie = np.argsort(np.argsort(-counts, kind="stable"))[movie]
        self.stars, self._days = np.zeros((2, user.max() + 1, len(counts)), np.float32)
        self.stars[user, movie] = [float(row["rating"]) for row in rows]
        self._days[user, movie] = [int(row["timestamp"]) / 86400 for row in rows]
        about = [row for _, row in sorted(dict(zip(movie, rows)).items())]
        self._years = [int(row["year"]) for row in about]
        genres = sorted({genre for row in about for genre in row["genres"].split("|")})
        self._genres = np.array([[genre in row["genres"] for genre in genres] for row in about], np.float32)

    def catalogue(self, users: Movies) -> Catalogue:
        stars = self.stars[users]
        saw = (stars > 0).astype(np.float32)
        count = saw.sum(0)
        squares, viewers = (part[..., ::-1] for part in np.linalg.eigh(saw @ saw.T))
        factors = saw.T @ (viewers / np.sqrt(np.maximum(squares, 1e-3)))
        rating = (stars.sum(0) + 3 * 5) / (count + 5)
        facts = [count / len(users), rating, self._years, self._days[users].sum(0) / np.maximum(count, 1)]
        shrinkage = squares / (squares + RIDGE)
        return Catalogue(factors, shrinkage, np.column_stack(facts).astype(np.float32), self._genres)

    def queries(self, users: Movies, each: int, random: np.random.Generator) -> list[Query]:
        queries = []
        for user in np.tile(users, each):
            seen, rest = np.array_split(random.permutation(np.flatnonzero(self.stars[user]))[:200], 2)
            queries.append(Query(seen, rest[self.stars[user, rest] >= 4]))
        return [query for query in queries if len(query.hidden)]


def best(movies: Movies, scores: Floats, count: int) -> Movies:
    return movies[np.argsort(-scores, kind="stable")[:count]]


def train(ratings: Ratings, users: Movies, large_trees: int, random: np.random.Generator) -> Model:
    rows: dict[str, list[Floats]] = {"small": [], "large": []}
    labels = []
    # A viewer's features come from the other folds, or they would give away what is hidden.
    for fold in np.array_split(users, FOLDS):
        catalogue = ratings.catalogue(np.setdiff1d(users, fold))
        for query in ratings.queries(fold, 2, random):
            movies = retrieve(query.seen)
            movies = best(movies, catalogue.dot(query.seen, movies), 200)
            labels.append(np.isin(movies, query.hidden))
            for scorer, found in rows.items():
                found.append(catalogue.features(scorer, query.seen, movies))
    trees = {}
    for scorer, count, depth in (("small", 20, 4), ("large", large_trees, 6)):
        settings = {"objective": "binary:logistic", "tree_method": "hist", "nthread": 2, "max_depth": depth}
        settings |= {"eta": min(0.3, 6 / count), "subsample": 0.5, "min_child_weight": 10}
        data = xgboost.DMatrix(np.vstack(rows[scorer]), np.concatenate(labels))
        trees[scorer] = xgboost.train(settings, data, count)
    return Model(ratings.catalogue(users), trees)


def rank(model: Model, query: Query, depth: tuple[int, ...]) -> Movies:
    """The answer that a host should give."""
    movies = retrieve(query.seen)[: depth[0]]
    for scorer, kept in zip(SCORERS, (*depth[1:], ANSWER_ITEMS)):
        movies = best(movies, model.score(scorer, [(query.seen, movies)])[0], kept)
    return movies


def mean_ndcg(model: Model, queries: list[Query]) -> dict[str, float]:
    return {
        name: float(np.mean([ndcg(rank(model, query, depth), query.hidden) for query in queries]))
        for name, depth in DEPTHS.items()
    }


def item_cost_us(model: Model, scorer: str, queries: list[Query]) -> float:
    viewers = [(query.seen, np.arange(200)) for query in queries[:20]]
    began = time.thread_time()
    model.score(scorer, viewers)
    return (time.thread_time() - began) * 1e6 / (200 * len(viewers))
