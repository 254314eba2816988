"""Every link to a page, a heading or a file of this repository leads somewhere."""

import re

from harness import ROOT

FOLDERS = "bench deploy docs examples journal model proto python/tariff scenarios src tests tools".split()


def links(path):
    """Markdown's are relative to the page, and those in comments and alerts to the root."""
    text = path.read_text(errors="ignore")
    if path.suffix == ".md":
        for target, anchor in re.findall(r"\]\(([^):#\s]*)#?([\w-]*)\)", text):
            yield path.parent / target if target else path, anchor
    for target, anchor in re.findall(r"(?<![\w/.])((?:docs|journal|model)/[\w.-]+\.md)#?([\w-]*)", text):
        yield ROOT / target, anchor


def anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.M)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_no_link_is_dead():
    files = [*ROOT.glob("*.md"), *(path for folder in FOLDERS for path in (ROOT / folder).rglob("*"))]
    assert not [
        f"{path.relative_to(ROOT)}: {target.name}#{anchor}"
        for path in files if path.is_file() and path.suffix != ".pyc" for target, anchor in links(path)
        if not target.exists() or (anchor and anchor not in anchors(target))
    ]
