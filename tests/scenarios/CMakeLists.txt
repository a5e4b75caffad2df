file(GLOB scenarios CONFIGURE_DEPENDS *.jsonl)

# In a .jsonl.in file, @CROWD@ stands for 3,000 residents of router 0.
set(CROWD "")
foreach(phone RANGE 2999)
  string(APPEND CROWD "{\"phone\": ${phone}, \"at\": 0}\n")
endforeach()
file(GLOB templates CONFIGURE_DEPENDS *.jsonl.in)
foreach(template ${templates})
  get_filename_component(file ${template} NAME_WLE)
  configure_file(${template} ${file} @ONLY)
  list(APPEND scenarios ${CMAKE_CURRENT_BINARY_DIR}/${file})
endforeach()

foreach(scenario ${scenarios})
  get_filename_component(name ${scenario} NAME_WLE)
  set(routes anchored)
  if(name MATCHES "[.]plain[.]")
    set(routes plain)
  endif()
  add_test(NAME scenario.${name} COMMAND tidemesh-lab run ${scenario} --engine sim --threads 1 --routes ${routes})
endforeach()

# Its race comes on about one seed in fifteen, and any change of the wire moves it to others.
add_test(NAME scenario.ten-routers-never-at-once-on-other-seeds
         COMMAND sh -c [[seq 100 | xargs -n 1 "$0" run "$1" --engine sim --threads 1 --quiet --seed]]
                 $<TARGET_FILE:tidemesh-lab> ${CMAKE_CURRENT_SOURCE_DIR}/ten-routers-never-at-once.sim.jsonl)

# On one seed in four, the older claim is dated before the flood has taken it to its steward.
add_test(NAME scenario.stopgap-is-lost-with-its-routers-disk-on-other-seeds
         COMMAND sh -c [[seq 20 | xargs -n 1 "$0" run "$1" --engine sim --threads 1 --quiet --seed]]
                 $<TARGET_FILE:tidemesh-lab> ${CMAKE_CURRENT_SOURCE_DIR}/stopgap-is-lost-with-its-routers-disk.sim.jsonl)

# Only some seeds bring its stale route.
add_test(NAME scenario.lone-router-meets-a-split-district-on-other-seeds
         COMMAND sh -c [[seq 300 | xargs -n 1 "$0" run "$1" --engine sim --threads 1 --quiet --seed]]
                 $<TARGET_FILE:tidemesh-lab> ${CMAKE_CURRENT_SOURCE_DIR}/lone-router-meets-a-split-district.sim.jsonl)

# Its merge breaks off in the middle of a log on one seed in five.
add_test(NAME scenario.brief-merge-leaves-no-lease-without-its-location-on-other-seeds
         COMMAND sh -c [[seq 30 | xargs -n 1 "$0" run "$1" --engine sim --threads 1 --quiet --seed]]
                 $<TARGET_FILE:tidemesh-lab> ${CMAKE_CURRENT_SOURCE_DIR}/brief-merge-leaves-no-lease-without-its-location.sim.jsonl)

# Half of all seeds bring its NAK. Every one must hold, and one at least must have it.
add_test(NAME scenario.found-firm-again-after-a-revocation-on-other-seeds
         COMMAND sh -c [[seq 30 | xargs -I SEED "$0" run "$1" --engine sim --threads 1 --quiet --seed SEED --out revoked/SEED &&
                         grep -qE '"naks": *[1-9]' revoked/*/report.json]]
                 $<TARGET_FILE:tidemesh-lab> ${CMAKE_CURRENT_SOURCE_DIR}/found-firm-again-after-a-revocation.sim.jsonl)

add_test(NAME scenario.merge-among-slow-routers
         COMMAND sh -c [[python3 "$1" >merge.jsonl && "$0" run merge.jsonl --engine sim --threads 1 --quiet --seed 2]]
                 $<TARGET_FILE:tidemesh-lab> ${CMAKE_CURRENT_SOURCE_DIR}/slow_merge.py)

# These routers miss every deadline, so only the count is judged.
add_test(NAME scenario.overloaded-routers-throw-nobody-off
         COMMAND sh -c [["$0" generate churn --routers 16 --phones 600 --peak-rate 600 --slow 200 --seconds 20 >overload.jsonl &&
                         rm -rf overload; "$0" run overload.jsonl --engine sim --threads 1 --quiet --out overload;
                         python3 -c 'import json, sys; sys.exit(json.load(sys.stdin)["seen"]["deauths"] > 0)' <overload/report.json]]
                 $<TARGET_FILE:tidemesh-lab>)

# Each run takes 0.7 GB, and far more with sanitizers.
if(NOT TIDEMESH_SANITIZE)
  add_test(NAME scenario.merge-among-slow-routers-on-other-seeds
           COMMAND sh -c [[python3 "$1" >others.jsonl &&
                           seq 3 11 | xargs -n 1 -P 5 "$0" run others.jsonl --engine sim --threads 1 --quiet --seed]]
                   $<TARGET_FILE:tidemesh-lab> ${CMAKE_CURRENT_SOURCE_DIR}/slow_merge.py)
  set_tests_properties(scenario.merge-among-slow-routers-on-other-seeds PROPERTIES PROCESSORS 5)
endif()

# Only some seeds bring the faults that these once showed.
function(holds_on_other_seeds name seeds)
  set(routes anchored)
  if(name MATCHES "[.]plain$")
    set(routes plain)
  endif()
  add_test(NAME scenario.${name}-on-other-seeds
           COMMAND sh -c [[seq "$1" | xargs -n 1 "$0" run "$2" --engine sim --threads 1 --quiet --routes "$3" --seed]]
                   $<TARGET_FILE:tidemesh-lab> ${seeds} ${CMAKE_CURRENT_SOURCE_DIR}/${name}.sim.jsonl ${routes})
endfunction()
if(NOT TIDEMESH_SANITIZE)
  foreach(name call-between-borders-that-never-met exit-returns-for-a-second.plain hint-names-a-dead-border
               new-flow-leaves-a-provider-that-is-just-back new-flow-while-restarts-hide-every-border
               quiet-call-crosses-as-its-copy-is-lost.plain released-lease-crosses-before-its-ending
               wait-outlasts-a-visit-to-its-exit young-flow-between-two-failing-providers)
    holds_on_other_seeds(${name} 300)
  endforeach()
  holds_on_other_seeds(call-stays-as-its-router-restarts-while-awaiting-its-border 100)
  holds_on_other_seeds(ipv6-leaves-a-border-that-pauses-as-its-provider-fails 20)
  holds_on_other_seeds(unanswered-syn-names-no-exit 20)
  holds_on_other_seeds(call-stays-at-a-restarting-border-as-another-dies 100)
  holds_on_other_seeds(connection-is-reset-at-a-roam-as-its-provider-fails 100)
  holds_on_other_seeds(packet-passes-an-heir-twice-in-a-rolling-restart 100)
  holds_on_other_seeds(call-returns-to-its-exit-beside-a-paused-border 8)
  holds_on_other_seeds(call-begins-by-two-borders-at-a-merge 100)
  holds_on_other_seeds(next-holder-after-a-phone-on-credit-at-the-border 40)
  holds_on_other_seeds(upload-from-an-unknown-border-meets-a-rebooted-router 10)
  holds_on_other_seeds(border-with-a-dead-provider-restarts 40)
  holds_on_other_seeds(found-call-begins-while-both-borders-restart 20)
  holds_on_other_seeds(one-way-call-goes-back-to-a-border-that-never-carried-it 20)
  holds_on_other_seeds(stranded-call-meets-a-stale-route-at-a-merge 60)
  # Each run takes 2 s.
  holds_on_other_seeds(wrong-hint-at-a-restart-beside-a-paused-border.plain 30)
endif()
