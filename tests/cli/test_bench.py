"""The options of `bench`. Its runs are tested in tests/bench."""


def test_an_output_that_has_no_folder_is_refused_before_the_run(shell):
    assert "missing" in shell.run("bench --seconds 3600 --output missing/result.json", code=2)
