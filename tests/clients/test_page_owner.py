"""The Python owner function against the test vectors in docs/reference/owner-function.md, which Rust's matches too."""

import pathlib
import runpy
import unittest

ROOT = pathlib.Path(__file__).parents[2]


class PageOwnerTest(unittest.TestCase):
    def test_ranks_and_scores_match_the_published_vectors(self):
        example = runpy.run_path(str(ROOT / "examples/page_owner.py"))
        section = (ROOT / "docs/reference/owner-function.md").read_text("utf-8").split("## Test vectors")[1]
        rows = [line for line in section.splitlines() if line.startswith("|")][2:]
        self.assertEqual(len(rows), 9)
        for row in rows:
            page, prefix, count, indexes, score = (cell.strip(" `") for cell in row.split("|")[1:-1])
            names = [f"{prefix}{index}" for index in range(int(count))]
            ranking = example["rank_replicas"](int(page), names)
            self.assertEqual(ranking[:5], [prefix + index for index in indexes.split(", ")], row)
            self.assertEqual(example["compute_score"](int(page), ranking[0]), int(score, 16), row)


if __name__ == "__main__":
    unittest.main()
