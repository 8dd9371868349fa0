# A bad page of a log that has been replaced stops all its worker's saves after a reboot

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), on real programs
- Test: `ReplacedLogOfOne.*` and `ReplacedLogOfFive.*` in tests/sim/log_histories_test.cpp
- Cost: an earlier incarnation's commit that no member has whole is given up, so putting its file back no longer mends it

## How it showed

A log was replaced by `log restore` or `publish --replace`. One of its pages then went bad on each keeper, and a machine rebooted. The worker saved nothing more, and the error advised writing off running machines.

## The cause

A change of set wanted every version of the members. It left a damaged one behind only for a later head that was marked as outliving it, and a replacement had that mark only if the damage was known at the time.

## The fix

Once every member has been heard, a change of set leaves behind any damaged commit of an incarnation before the newest that is whole (`SetReading::can_leave_damage_behind`). It still waits if a member has an older commit of that incarnation, which would pass for its last, unless a rewrite hides both.
