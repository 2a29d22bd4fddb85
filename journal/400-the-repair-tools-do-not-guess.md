# 400. The repair tools do not guess

**Status:** in use.

**Summary:** `tideline revert` and `tideline carry-over` act only where the history that they hold shows that there was no other writer. They report or list the rest.

## The problem

Both took "all that shows is the mistake's" for "nobody else has written". Ten scripts on real nodes showed good data deleted or overwritten. A put that changes nothing, a removal, a value that has moved to a list and a write that a home made for another depot all show nothing.

## Options

| Option | |
|---|---|
| Have a removal leave a mark that a fold keeps | A delete would then quarantine a removal that raced it, which changes the merge. It does nothing for what is stored already. Not tried |
| Have a grant name the depot that forwarded it | It costs a name for each field of each zone, and homes of the release before would not write it. Not tried |
| **Show the tool all that the node holds, and whether that is whole** | Chosen. Only a scan that asks for authors pays |

What it gives up: once an epoch has passed, a document that the mistake created is deleted only with `--assume-no-others`, and a zone is touched only with `--zone`.

## What is left

- A put that repeats a bad value beside a new one writes only the new one. Nothing can tell it from a patch.
- A put that changes nothing does not change the version either. One that falls between the reading of a page and that page's writes is not noticed. The saved file has the document.
