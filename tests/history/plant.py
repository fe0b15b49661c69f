"""Shows that the checker can fail: plants one violation at a time in a copy of a real record.

    python -m tests.history.plant DIR/WORLD

Each must be reported under its promise, beyond whatever the record had already. The status is 1
if one is missed, or if the record is too short to have a place for it.
"""

import sys
from collections import Counter

from tests.history import check, files, record

PLANTS = []


def plants(promise):
    return lambda function: PLANTS.append((promise, function))


class Forger:
    def __init__(self, events):
        self.events = [dict(event) for event in events]
        self.history = check.History(self.events)
        self.now = self.history.last + 1000  # when no fault can explain anything

    def change(self, op, where=lambda call: True, **fields):
        """Of the last such call that returned."""
        call = [x for x in self.history.where(op, "ok") if where(x)][-1]
        next(x for x in self.history.of["ok"] if x["call"] == call["call"]).update(fields)

    def add(self, event, after=1, **fields):
        self.now += after
        self.events.append({"t": self.now, "event": event, "who": "forged", **fields})

    def call(self, op, outcome="ok", seconds=1, recovers=False, **fields):
        self.add("client", recovers=recovers)
        self.add("invoke", call=(name := f"forged/{self.now}"), op=op, **fields)
        self.add(outcome, seconds, call=name, **{"text": "", **fields})

    def fault(self, kind, **fields):
        self.add("fault", kind=kind, number=(number := -self.now), **fields)
        self.add("healed", number=number)

    def write(self, mode, number, outcome="ok", lasted=0.5, **fields):
        """By a second writer, whose errors are all excused."""
        write = {"path": "n.zarr", "mode": mode, "number": number, "rows": 4, "start": 0}
        write |= {"outcome": outcome, "kinds": [], "may_raise": fields.get("kinds", [])}
        self.add("guest", 3, began=self.now + 3 - lasted, end=self.now + 3, **write | fields)

    def poll(self, path="n.zarr", litter=(), **found):
        seen = {"found": found, "hidden": [], "litter": list(litter)}
        self.add("look", 2, path=path, began=self.now + 1, **seen)

    def among_blank_machines(self, op, outcome="ok", **fields):
        """The name "n" is saved, and this call is then made while only blank machines are up."""
        self.call("save", name="n", number=11, digest="11")
        self.add("fault", kind="second_store", is_many=True, number=-(began := self.now))
        self.call(op, outcome, name="n", **fields)
        self.add("alone", began=began)
        self.add("healed", number=-began)

    def succession(self, stays, ends):
        """The machine "n0" is struck, and its mesh goes on with one of its two workers."""
        self.add("client", who="heir", recovers=True)
        self.add("seen", who="heir", workers=[stays, ends])
        self.fault("cut", machine="n0", dooms=["heir"])
        self.add("workers", who="heir", workers=[stays, ["n2", 3]])
        self.add("gone", who="heir", worker=ends)
        self.add("gone", 60, who="heir", worker=stays)

    def rivals_save(self):
        save = {"op": "save", "name": "seen", "number": 21, "digest": "21"}
        self.add("invoke", who="rival", call="rival/0", **save)
        self.add("ok", who="rival", call="rival/0")

    def first_of_hot(self):
        save = next(x for x in self.history.where("save", "ok") if x["name"] == "hot")
        return {"number": save["number"], "got": save["digest"]}


def rows(number):
    return files.labels(number, 4)


def is_cold(call):
    return call["name"].startswith("cold") and call["number"] and "got" in call


@plants("P45")
def a_save_replaces_one_that_its_mesh_has_not_seen(f):
    f.call("open")
    f.rivals_save()
    f.call("save", name="seen", number=22, digest="22")


@plants("P45")
def a_save_that_lost_a_worker_passes_for_a_look(f):
    f.call("open")
    f.rivals_save()
    f.fault("kill_worker", dooms=["forged"])
    f.call("save", "error", name="seen", number=22, digest="22", kinds=["MeshError"])
    f.call("save", name="seen", number=23, digest="23")


@plants("P45")
def a_mesh_that_opened_in_an_outage_replaces_a_later_save(f):
    f.add("fault", kind="split", touches_store=True, number=-1)
    f.call("open")
    f.add("healed", number=-1)
    f.rivals_save()
    f.call("save", name="seen", number=22, digest="22")


@plants("P47")
def a_refusal_for_a_save_that_had_been_removed(f):
    f.call("open")
    f.rivals_save()
    f.call("remove", name="seen", status=0)
    text = f"{check.FORESTALLED[0]}. Your arrays have been saved as 'k'"
    f.call("save", "error", name="seen", number=22, digest="22", kinds=["StoreError"], text=text)


@plants("P47")
def a_refusal_that_blames_an_outage_which_never_was(f):
    f.rivals_save()
    f.call("open")
    text = f"{check.FORESTALLED[0]}, since it {check.UNREAD}. Your arrays have been saved as 'k'"
    f.call("save", "error", name="seen", number=22, digest="22", kinds=["StoreError"], text=text)


@plants("P47")
def a_save_that_is_refused_as_one_machine_is_lost(f):
    f.fault("kill", touches_store=True, may_fail=True)
    f.call("save_own", "error", kinds=["StoreError"])


@plants("P5")
def a_load_that_is_refused_as_one_disk_is_lost(f):
    f.fault("empty_disk", touches_store=True)
    f.call("load", "error", name="hot", kinds=["StoreError"])


@plants("P50")
def a_name_that_is_called_lost_while_machines_are_away(f):
    f.fault("split")
    f.add("tool", tool="ls", began=f.now, status=1, output="hot LOST")


@plants("P1")
def a_wrong_stencil(f):
    f.change("stencil", got="0")


@plants("P1")
def beyond_the_tolerance(f):
    f.change("rounding", off=1e-9)


@plants("P2")
def other_bits_on_a_rerun(f):
    call = f.history.where("rounding", "ok")[0]
    f.call("rounding", seed=call["seed"], shape=call["shape"], off=0, bits="0")


@plants("P3")
def a_partial_counted_twice(f):
    f.change("partials", got="0")


@plants("P57")
def a_persisted_array_that_a_recovery_reads_from_its_file(f):
    f.fault("kill_worker", dooms=[], may_fail=True)
    f.call("read_kept", "error", kinds=["StoreError"], text="sst.zarr is gone")


@plants("P4")
def a_stale_load(f):
    f.change("load", lambda x: x["name"] == "hot" and "without" not in x, **f.first_of_hot())


@plants("P4")
def a_save_that_vanished(f):
    f.change("load", lambda x: is_cold(x) and "without" not in x, number=None)


@plants("P4")
def a_failed_save_that_is_seen_and_then_not(f):
    f.call("save", name="n", number=1, digest="1")
    f.call("save", "error", name="n", number=2, digest="2", kinds=["StoreError"])
    f.call("load", name="n", number=2)
    f.call("load", name="n", number=1)


@plants("P4")
def a_removed_name_that_comes_back(f):
    f.call("save", name="n", number=1, digest="1")
    f.call("remove", name="n", status=0)
    f.call("load", name="n", number=1)


@plants("P4")
def blank_machines_that_say_that_nothing_is_saved(f):
    f.among_blank_machines("load", number=None)


@plants("P4")
def blank_machines_that_say_so_of_a_drivers_state(f):
    kinds = ["NotSavedError", "StoreError", "FileNotFoundError"]
    f.among_blank_machines("load_state", "error", kinds=kinds)


@plants("P106")
def blank_machines_that_take_a_save(f):
    f.among_blank_machines("save", number=12, digest="12")


@plants("P4")
def a_save_that_does_not_come_back_with_the_old_machines(f):
    f.among_blank_machines("load", "error", kinds=["StoreError"])
    f.add("rejoined", names=["n"])


@plants("P57")
def persisted_arrays_that_need_their_files_after_a_fault(f):
    f.fault("kill_worker", dooms=[], may_fail=True)
    f.call("join_persisted", "error", kinds=["StoreError"], text="its file is gone")


@plants("P5")
def a_name_lost_with_a_machine(f):
    f.change("load", lambda x: is_cold(x) and "without" in x, number=None)


@plants("P5")
def a_lasting_refusal(f):
    f.call("load", "error", name="hot", kinds=["StoreError"])


@plants("P6")
def an_error_after_31_seconds(f):
    f.fault("kill", dooms=["forged"])
    f.call("chain", "error", seconds=28, kinds=["MeshError"])


@plants("P6")
def a_worker_that_outlives_its_mesh(f):
    f.add("seen", workers=[["n0", 1]])
    f.fault("kill", dooms=["forged"])
    f.add("gone", 31, worker=["n0", 1])


@plants("P6")
def a_worker_that_never_ends_and_has_an_earlier_ones_number(f):
    f.add("gone", worker=["n0", 1])
    f.add("seen", 1, workers=[["n0", 1]])
    f.fault("kill", dooms=["forged"])
    f.add("gone", 31, worker=["n0", 2])


@plants("P7")
def a_second_close_that_hangs(f):
    f.add("invoke", call="forged/1", op="close")
    f.add("exit", 300, status=-9)


@plants("P8")
def a_mixture_of_two_versions(f):
    f.change("load", is_cold, got="0")


@plants("P8")
def a_partly_updated_array(f):
    f.change("read", got="0")


@plants("P14")
def a_job_that_does_not_carry_on(f):
    f.fault("kill", dooms=["forged"])
    f.call("chain", "error", recovers=True, kinds=["MeshError"])


@plants("P20")
def a_driver_killed_by_nobody(f):
    f.add("exit", status=-9)


@plants("P20")
def a_foreign_error(f):
    f.call("save", "error", name="n", number=1, kinds=["KeyError"])


@plants("P21")
def a_false_alarm(f):
    f.fault("pause", seconds=3)
    f.call("stencil", "error", kinds=["MeshError"])


@plants("P46")
def a_held_load_that_changes(f):
    f.change("read_held", got="0")


@plants("P50")
def a_store_that_is_not_whole(f):
    next(x for x in f.history.of["tool"] if x.get("is_final")).update(status=1)


@plants("P54")
def a_half_written_file(f):
    f.history.of["file"][-1]["got"] = "0"


@plants("P54")
def a_write_that_returns_and_leaves_only_a_draft(f):
    f.call("zarr", path="n.zarr", digest="1")
    f.add("file", path="n.zarr", got="1", is_staged_write=True)


@plants("P54")
def the_same_after_a_replacement_that_failed(f):
    f.write("create", 1)
    f.write("w", 2, "error", kinds=["KeyboardInterrupt"])
    f.write("w", 3)
    f.poll(litter=[rows(3)])


@plants("P7")
def a_tool_that_does_not_end(f):
    f.add("tool", tool="repair", began=f.now, status=None, output="")


@plants("P7")
def a_second_writer_that_hangs(f):
    f.add("guest", path="n", began=f.now, end=f.now, outcome="hung", kinds=[])


@plants("P10")
def a_disagreement_that_is_told_late(f):
    fields = {"limit": 30, "promise": "P10", "may_raise": ["MeshError"]}
    f.call("disagree", "error", seconds=31, kinds=["MeshError"], **fields)


@plants("P20")
def a_refusal_that_does_not_name_its_argument(f):
    f.call("package", "error", kinds=["PlanError"], may_raise=["PlanError"], advice="imports=")


@plants("P20")
def an_alarm_that_nobody_set(f):
    f.call("chain", "error", kinds=["TimeIsUp"])


@plants("P20")
def an_explanation_that_crashes(f):
    f.call("write", path="n", status=1, output="ImportError", may_raise=["PlanError"])


@plants("P30")
def a_recovery_that_passes_over_a_save(f):
    f.fault("kill_worker", dooms=["forged"])
    f.call("read_saved", "error", kinds=["StoreError"], text="its file is gone")


@plants("P34")
def a_job_that_is_lost_at_its_time_limit(f):
    f.fault("kill_worker", dooms=["forged"])
    f.call("chain_past_limit", "error", kinds=["MeshError"], text="its job ran out of time")


@plants("P40")
def a_function_with_stale_settings(f):
    f.call("settings", want=["1"], got="0", promise="P40")


@plants("P42")
def a_dry_run_that_writes(f):
    f.write("create", 1)
    f.write("w", 2, dry="explain")
    f.poll(sst=["fill"] * 4)


@plants("P47")
def a_full_disk_that_stops_a_save(f):
    f.fault("full_disk", touches_store=True)
    f.call("save_own", "error", kinds=["StoreError"])


@plants("P49")
def a_repair_that_never_ends(f):
    f.add("repaired", is_whole=False)


@plants("P54")
def a_replacement_that_leaves_nothing(f):
    f.write("create", 1)
    f.write("w", 2, "error", kinds=["KeyboardInterrupt"])
    f.poll()


@plants("P56")
def two_appends_that_return_and_one_that_is_there(f):
    f.write("create", 1)
    f.write("append", 2)
    f.write("append", 3, lasted=5)
    f.poll(sst=rows(1) + rows(3), kept=rows(1))


@plants("P57")
def a_persisted_array_that_needs_its_file(f):
    f.call("read_persisted", "error", kinds=["StoreError"], text="its file is gone")


@plants("P69")
def a_row_that_is_neither_old_nor_right(f):
    f.write("create", 1)
    f.write("r+", 2, "error", kinds=["MeshError"])
    f.poll(sst=[*rows(2)[:2], "junk", rows(1)[3]], kept=rows(1))


@plants("P69")
def a_refused_append_that_lengthens(f):
    f.write("create", 1)
    f.write("append", 2, "error", kinds=["StoreError"])
    f.poll(sst=rows(1) + rows(2), kept=rows(1))


@plants("P70")
def a_region_that_undoes_another(f):
    f.write("create", 1)
    f.write("region", 2, rows=2, start=0)
    f.write("region", 3, rows=2, start=2, lasted=5)
    f.poll(sst=rows(1)[:2] + rows(3)[:2], kept=rows(1))


@plants("P71")
def a_worker_that_wakes_and_writes(f):
    f.write("create", 1)
    f.write("r+", 2, "error", kinds=["MeshError"], is_bait=True)
    f.write("r+", 3)
    f.poll(sst=rows(3)[:3] + rows(2)[3:], kept=rows(1))


@plants("P72")
def a_netcdf_write_that_drops_a_variable(f):
    f.write("create", 1, path="n.nc")
    f.write("r+", 2, path="n.nc")
    f.poll("n.nc", sst=rows(2))


@plants("P76")
def a_template_that_holds_the_data_already(f):
    f.write("create", 1)
    f.write("w", 2, part="template")
    f.poll(sst=rows(2))


@plants("P76")
def a_filling_that_writes_nothing(f):
    f.write("create", 1)
    f.write("w", 2, part="template")
    f.write("w", 2, part="filling")
    f.poll(sst=["fill"] * 4)


@plants("P76")
def a_failed_filling_that_leaves_blanks_for_a_netcdf_file(f):
    f.write("create", 1, path="n.nc")
    f.write("w", 2, path="n.nc", part="template")
    f.write("w", 2, "error", path="n.nc", part="filling", kinds=["MeshError"])
    f.poll("n.nc", sst=["fill"] * 4)


@plants("P56")
def a_filling_that_goes_into_another_programs_store(f):
    f.write("create", 1)
    f.write("w", 2, part="template")
    f.write("w", 3)
    f.write("w", 2, part="filling", is_replaced=True)
    f.poll(sst=rows(2))


@plants("P56")
def a_refused_filling_that_spoils_another_programs_store(f):
    f.write("create", 1)
    f.write("w", 2, part="template")
    f.write("w", 3)
    f.write("w", 2, "error", part="filling", is_replaced=True, kinds=["StoreError"])
    f.poll(sst=rows(2)[:1] + rows(3)[1:])


@plants("P77")
def a_killed_script_whose_only_copy_is_litter(f):
    f.write("create", 1)
    f.write("w", 2, "died", is_killed=True)
    f.poll(litter=[rows(2)])


@plants("P15")
def cancelled_steps_that_never_stop(f):
    f.fault("ctrl_c")
    f.call("large_moves", "error", kinds=["KeyboardInterrupt"])
    f.add("log", 10, text="skerry: replacing the workers of cancelled work")


@plants("P93")
def damage_that_verify_passes(f):
    f.add("verified", is_whole=True, damaged=20, left=20)


@plants("P6")
def a_struck_worker_that_passes_for_a_survivor(f):
    f.succession(stays=["n0", 1], ends=["n1", 2])


@plants("P6")
def a_slow_worker_that_stays_beside_its_successor(f):
    f.add("seen", workers=[["n0", 1], ["n1", 2]])
    f.add("workers", workers=[["n0", 3], ["n1", 2]])
    f.add("gone", 31, worker=["n0", 1])


@plants("P102")
def a_shard_that_a_fault_leaves_behind(f):
    f.call("let_go", held=2**21)


@plants("P131")
def a_false_suspicion_that_replaces_a_machine(f):
    f.fault("doze", path="short pause", spares=["forged"], promise="P131")
    f.add("log", text="skerry: recovering the mesh, after: it was silent")


@plants("P132")
def a_worker_that_wakes_and_stays(f):
    f.fault("oversleep", worker=["n0", 9], machine="n0")
    f.add("gone", 31, worker=["n0", 9])


@plants("P139")
def a_mesh_that_fails_with_its_head(f):
    f.fault("kill", path="lost head", spares=["forged"], promise="P139", may_fail=True)
    f.call("chain", "error", kinds=["MeshError"])


@plants("P140")
def a_loan_that_is_not_given_back(f):
    f.add("recalled", waited=31)


@plants("P239")
def a_move_that_changes_a_value(f):
    f.call("advance_model", want=["1"], got="0", promise="P239")


@plants("P240")
def a_node_that_stays_after_its_notice(f):
    f.add("left", seconds=51, grace=20)


@plants("P240")
def a_notice_that_ends_a_job(f):
    f.fault("give_notice", may_fail=True, outlived_by="P240")
    f.call("advance_model", "error", recovers=True, kinds=["MeshError"])


@plants("P241")
def a_mesh_that_gives_no_core_back(f):
    f.call("scale", least=3, wanted=4, cores=6)


@plants("P241")
def a_mesh_that_runs_on_too_few_cores(f):
    f.add("client", recovers=True, min_cores=3, width=2)
    f.add("workers", workers=[["n0", k] for k in range(6)])


@plants("P241")
def a_mesh_that_waits_for_all_its_cores(f):
    f.call("open", seconds=61, limit=60, promise="P241")


@plants("P242")
def two_losses_that_end_a_job(f):
    for machine in "n0", "n1":
        f.fault("lose_nodes", machine=machine, may_fail=True, outlived_by="P242")
    f.call("advance_model", "error", recovers=True, kinds=["MeshError"])


@plants("P243")
def an_edited_function_whose_old_result_is_used(f):
    f.call("resumed_turn", want=["1"], got="0", promise="P243")


@plants("P244")
def a_resumed_write_that_keeps_a_stale_chunk(f):
    f.call("zarr", "error", path="out.zarr", digest="1", promise="P244", kinds=["MeshError"])
    f.call("zarr", path="out.zarr", digest="2", promise="P244")
    f.add("file", path="out.zarr", got="some of each")


@plants("P245")
def a_dataset_with_another_versions_labels(f):
    f.call("save", name="labelled/n", number=31, digest="31", promise="P245")
    f.call("load", name="labelled/n", number=31, got="0")


@plants("P247")
def a_read_that_mixes_two_versions_of_an_archive(f):
    f.call("read_archive", want=["1"], got="0", promise="P247", may_raise=["StoreError"])


@plants("P14")
def an_unchanged_archive_that_is_refused(f):
    f.call("read_archive", "error", recovers=True, kinds=["StoreError"], may_raise=[])


@plants("P248")
def a_job_that_ends_with_a_worker_of_dasks(f):
    f.fault("lose_dask_worker", may_fail=True, outlived_by="P248")
    f.call("chain", "error", recovers=True, kinds=["MeshError"])


@plants("P6")
def a_worker_that_stays_once_its_worker_of_dasks_has_woken(f):
    f.add("seen", workers=[["n0", 1]])
    f.fault("lose_dask_worker", way="pause", seconds=36, machine="n0", dooms=["forged"])
    f.add("gone", 36 + 30, worker=["n0", 1])


@plants("P249")
def a_limit_that_is_lowered_for_one_kill(f):
    f.call("starved", began=(began := f.now), held=2**27, most=2**30)
    f.fault("kill_worker", dooms=["forged"])
    f.call("starved", began=began, held=2**26, most=2**26)


@plants("P249")
def a_lowered_limit_that_is_not_kept(f):
    f.call("starved", began=f.now, held=2**27, most=2**26)


@plants("unreached")
def a_run_in_which_every_fault_costs_a_restart(f):
    f.add("wanted", paths=["a path that nothing takes"])


@plants("recorder")
def a_recorder_that_breaks(f):
    f.add("broken", text="")


def outcome_of(promise, plant, events):
    try:
        plant(forger := Forger(events))
    except (IndexError, StopIteration):
        return "NO PLACE"
    before, after = (Counter(x[0] for x in check.violations(y)) for y in (events, forger.events))
    return "caught" if after[promise] > before[promise] else "MISSED"


def main():
    events, missed = record.read(sys.argv[1]), 0
    for promise, plant in PLANTS:
        outcome = outcome_of(promise, plant, events)
        missed += outcome != "caught"
        print(f"{outcome:9}{promise:4} {plant.__name__}")
    print(f"{len(PLANTS) - missed} of {len(PLANTS)} caught")
    sys.exit(1 if missed else 0)


if __name__ == "__main__":
    main()
