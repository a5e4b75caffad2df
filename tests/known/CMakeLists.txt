# Scenarios that are expected to fail: each shows one of the known issues or limits. NAME.CHECK.jsonl passes only
# while that check is broken, so a fix must move it to tests/scenarios. One with `.often.` in its name
# breaks on only some seeds, so up to 300 are tried.
file(GLOB scenarios CONFIGURE_DEPENDS *.jsonl)

foreach(scenario ${scenarios})
  get_filename_component(file ${scenario} NAME)
  string(REPLACE "." ";" words ${file})
  list(GET words 0 name)
  list(GET words 1 check)
  set(routes anchored)
  if(plain IN_LIST words)
    set(routes plain)
  endif()
  set(run $<TARGET_FILE:tidemesh-lab> run ${scenario} --engine sim --threads 1 --routes ${routes})
  if(often IN_LIST words)
    set(run sh -c [[seq 300 | xargs -I SEED sh -c '"$0" "$@" || exit 255' "$0" "$@" --seed SEED]] ${run})
  endif()
  add_test(NAME expected_to_fail.${name} COMMAND ${run})
  set_tests_properties(expected_to_fail.${name} PROPERTIES PASS_REGULAR_EXPRESSION "${check} +BROKEN")
endforeach()

# A generated workload, which is too long to keep as a file. In this seed's district a quarter of the roams are late.
add_test(NAME expected_to_fail.ferry-on-a-full-channel
         COMMAND sh -c [["$0" generate ferry --routers 30 --phones 1500 --seconds 20 --channel-kbps 1700 --seed 3 >ferry.jsonl &&
                         "$0" run ferry.jsonl --engine sim --threads 1]] $<TARGET_FILE:tidemesh-lab>)
set_tests_properties(expected_to_fail.ferry-on-a-full-channel PROPERTIES PASS_REGULAR_EXPRESSION "roam_reached +BROKEN")

# Short leases run out while their renewals wait for a witness. That holds only where the routers' own traffic fills a link.
set(renewals python3 ${CMAKE_CURRENT_SOURCE_DIR}/overloaded_renewals.py $<TARGET_FILE:tidemesh-lab>)
add_test(NAME scenario.overloaded-renewals-starved COMMAND ${renewals} starved)
# One seed in fifty still loses some. Without urgent letters, ten of twelve did.
add_test(NAME scenario.overloaded-renewals-thin
         COMMAND sh -c [[for seed in 1 2 3 4 5 6; do "$@" $seed; done | grep -c '^300 .* and 0 lost' | grep '[4-6]']] sh ${renewals} thin)
add_test(NAME expected_to_fail.overloaded-renewals-thinnest COMMAND ${renewals} thinnest)
set_tests_properties(expected_to_fail.overloaded-renewals-thinnest
                     PROPERTIES PASS_REGULAR_EXPRESSION "and [1-9][0-9]* lost a lease")

# These would take minutes under the sanitizers.
if(NOT TIDEMESH_SANITIZE)
  add_test(NAME expected_to_fail.phone-walks-to-a-starting-router
           COMMAND sh -c [[python3 "$1" >starting.jsonl && "$0" run starting.jsonl --engine sim --threads 1]]
                   $<TARGET_FILE:tidemesh-lab> ${CMAKE_CURRENT_SOURCE_DIR}/starting_router.py)
  set_tests_properties(expected_to_fail.phone-walks-to-a-starting-router
                       PROPERTIES PASS_REGULAR_EXPRESSION "seen.roams_over_2s is 1,")
  add_test(NAME expected_to_fail.full-pool-rests-among-260-routers
           COMMAND sh -c [[python3 "$1" >resting.jsonl && "$0" run resting.jsonl --engine sim --threads 1]]
                   $<TARGET_FILE:tidemesh-lab> ${CMAKE_CURRENT_SOURCE_DIR}/resting_pool.py)
  set_tests_properties(expected_to_fail.full-pool-rests-among-260-routers
                       PROPERTIES PASS_REGULAR_EXPRESSION "seen.addresses_reused is 0,")
  # No district of up to 250 routers has shown it.
  add_test(NAME expected_to_fail.full-size-terminal-loses-its-border
           COMMAND sh -c [["$0" generate storm --seed 60301 | "$1" 24 29 >terminal.jsonl &&
                           "$0" run terminal.jsonl --engine sim --threads 2 --tail 3 --reroute-probes 0 --admit-per-s 8000]]
                   $<TARGET_FILE:tidemesh-lab> ${PROJECT_SOURCE_DIR}/bench/cut)
  set_tests_properties(expected_to_fail.full-size-terminal-loses-its-border
                       PROPERTIES PROCESSORS 2 PASS_REGULAR_EXPRESSION "roam_reached +BROKEN x[0-9][0-9][0-9]")
  set(slow_storm [[$0 generate storm --routers 150 --phones 12000 --seconds 31 --seed $1 --slow 80 >starved-$1.jsonl &&
                   $0 run starved-$1.jsonl --engine sim --threads 1 --tail 4 --reroute-probes 0 --quiet]])
  add_test(NAME scenario.new-flows-among-slow-routers
           COMMAND sh -c [[echo 7101 7102 7103 7105 7106 | xargs -n 1 -P 5 sh -c "$1" "$0"]]
                   $<TARGET_FILE:tidemesh-lab> "${slow_storm}")
  set_tests_properties(scenario.new-flows-among-slow-routers PROPERTIES PROCESSORS 5)
  add_test(NAME expected_to_fail.roams-among-slow-routers COMMAND sh -c "${slow_storm}" $<TARGET_FILE:tidemesh-lab> 7107)
  set_tests_properties(expected_to_fail.roams-among-slow-routers PROPERTIES PASS_REGULAR_EXPRESSION "roam_reached +BROKEN")
endif()

# Any change of the wire moves this to other seeds, so up to twelve are tried. Each takes minutes under
# the sanitizers, so put one that fails first. The merge is at t=50.
function(fails_among_slow_routers name second)
  add_test(NAME expected_to_fail.${name}
           COMMAND sh -c [[python3 "$1" 56000 >"$2" && for seed in 12 13 $(seq 2 11)
                           do "$0" run "$2" --engine sim --threads 1 --quiet --seed $seed | grep -E "$3" && exit
                           done]] $<TARGET_FILE:tidemesh-lab> ${CMAKE_CURRENT_SOURCE_DIR}/../scenarios/slow_merge.py
                   ${name}.jsonl "^t=${second}[.][0-9]+ roam_reached")
endfunction()
fails_among_slow_routers(larger-merge-among-slow-routers "6[0-9]")
