"""The summary that ./test ends with."""

from pathlib import Path

from run import Stage, summary

VOID_RUN = """tests/system/test_lab_procs.py:26: in test_a_small_run_passes
    assert run.status() == 0
E   assert 3 == 0
E    +  where 3 = <bound method Run.status>()
""" + "5 s of 10\n" * 20 + "VOID: the lab stalled for 114.0 ms\n" + "a later line\n" * 20


def test_the_summary_says_where_and_why_and_ends_with_the_count() -> None:
    stages = [Stage("unit", False, 1, passed=5), Stage("procs", False, 1, passed=2, failures={"a": VOID_RUN})]
    assert summary(stages).splitlines() == [
        "FAILED procs: a", "  tests/system/test_lab_procs.py:26: in test_a_small_run_passes",
        "  E assert 3 == 0", "  VOID: the lab stalled for 114.0 ms", "7 passed, 1 failed"]


def test_a_void_run_is_named_and_is_no_pass(tmp_path: Path) -> None:
    (tmp_path / "junit.xml").write_text("""<testsuite><testcase name="a"/>
        <testcase name="b"><skipped message="void: the lab stalled"/></testcase>
        <testcase name="c"><skipped message="no history"/></testcase></testsuite>""")
    stage = Stage("procs", False, 1)
    stage.count(tmp_path / "junit.xml")
    named, counted, last = summary([stage]).splitlines()
    assert named == "VOID procs: b: the lab stalled" and counted.startswith("1 void")
    assert last == "1 passed, 0 failed, 2 skipped"


def test_output_of_an_unknown_form_is_shown_by_its_end() -> None:
    lines = summary([Stage("unit", False, 1, failures={"a": "early\n" * 50 + "last"})]).splitlines()
    assert len(lines) < 10 and lines[-2:] == ["  last", "0 passed, 1 failed"]


def test_a_failure_keeps_what_its_programs_wrote_and_the_summary_has_their_last_words(tmp_path: Path) -> None:
    (tmp_path / "junit.xml").write_text("""<testsuite><testcase name="a"><properties><property name="words"
        value="last of r0: disk full"/><property name="r0" value="a whole log"/></properties><failure
        >E   no lease</failure></testcase></testsuite>""")
    stage = Stage("system", False, 1)
    stage.count(tmp_path / "junit.xml")
    assert "-- r0\na whole log" in stage.failures["a"]
    assert summary([stage]).splitlines()[1:3] == ["  E no lease", "  last of r0: disk full"]
