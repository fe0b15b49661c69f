"""The order of the pages, and links to folders."""

from pathlib import Path

from docutils import nodes

# A page that is not named here is listed under "More", and a name with no page is passed over.
SECTIONS = {
    "Start": "../README tutorial gallery from-dask from-dtensor limits",
    "Data": "reading writing saving intake",
    "Analyse": "xarray regrid numpy-functions scipy packages own-functions your-own-rule local-map "
    "../examples/README",
    "Run a large job": "explain memory speed recovery resuming",
    "Operate": "deployment clusters slurm on-dask transports store dead-disk backups upgrading "
    "security",
    "Understand": "pictures placements accuracy guarantees",
    "Look up": "troubleshooting known-issues api api-numpy commands rules scaling benchmarks "
    "store-format glossary ../CHANGELOG",
    "Contribute": "../CONTRIBUTING architecture adding-an-operation writing-docs journal",
    "Tests": "../tests/history/promises ../tests/chaos/README ../tests/history/README "
    "../tests/cluster/simulator/README ../tests/suites/README ../tests/api/array_api/README",
}


def add_contents(app, page, source):
    if page != app.config.root_doc:
        return
    found = {
        name.removeprefix("docs/") if name.startswith("docs/") else f"../{name}"
        for name in app.env.found_docs
        if name != page and not name.startswith("journal/")
    }
    sections = {title: names.split() for title, names in SECTIONS.items()}
    sections["More"] = sorted(found.difference(*sections.values()))
    for title, names in sections.items():
        names = [name for name in names if name in found]
        entries = "\n".join("Overview <../README>" if x == "../README" else x for x in names)
        if entries:
            source[0] += f"\n```{{toctree}}\n:caption: {title}\n:hidden:\n\n{entries}\n```\n"


def unlink_folders(app, tree):
    """A folder of the repository has no page. Its name stays, if it exists, without the link."""
    here = Path(app.env.doc2path(app.env.docname)).parent
    for link in list(tree.findall(nodes.Element)):
        target = link.get("reftarget")
        if link.get("reftype") == "myst" and target and (here / target).is_dir():
            link.replace_self(link.children)


def unlist_journal_entry(app, tree):
    """The journal's own index leads to its entries, so the sidebar leaves them out.

    Every page has a copy of the sidebar, so listing them would take time by their count squared.
    """
    if app.env.docname.startswith("journal/"):
        app.env.metadata[app.env.docname]["orphan"] = True


def setup(app):
    app.connect("doctree-read", unlist_journal_entry)
    app.connect("source-read", add_contents)
    app.connect("doctree-read", unlink_folders)
