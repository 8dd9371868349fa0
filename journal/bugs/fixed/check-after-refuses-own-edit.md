# `fleet check --after` refused what an edit had written

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: L12, L13
- Test: `test_an_edit_of_what_show_printed_keeps_its_comments_and_may_follow_it`
- Cost: none

## How it showed

The edited file lacked a joined worker, and had lost its comments.

## Cause

The check demanded every old entry, and lines could not be deleted in place.

## Fix

A joined entry may go, and its line alone is deleted.
