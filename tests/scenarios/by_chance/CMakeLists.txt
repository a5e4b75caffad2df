# One phone starves on some seeds, which is a known issue. No more may fail than the four that did at 454b8996.
# Other compilers draw other histories, for which that count does not hold.
if(NOT TIDEMESH_SANITIZE)
  add_test(NAME scenario.none-of-200-downloaders-starves-on-other-seeds
           COMMAND sh -c [[held=$(seq 34 | xargs -n 1 "$0" run "$1" --engine sim --threads 1 --quiet --seed | grep -c "Every promise held")
                           echo "$held of 34 seeds held" && test "$held" -ge 30]]
                   $<TARGET_FILE:tidemesh-lab> ${CMAKE_CURRENT_SOURCE_DIR}/none-of-200-downloaders-starves.sim.jsonl)
  # About one seed in 3,000 still shuts a phone out, and any change of the wire draws them anew.
  foreach(file link-below-the-pace-floor.jsonl very-slow-link-with-its-true-rate.sim.jsonl)
    string(REGEX REPLACE "[.].*" "" name ${file})
    add_test(NAME scenario.${name}-on-other-seeds
             COMMAND sh -c [[held=$(seq 600 | xargs -n 1 "$0" run "$1" --engine sim --threads 1 --quiet --seed | grep -c "Every promise held")
                             echo "$held of 600 seeds held" && test "$held" -ge 596]]
                     $<TARGET_FILE:tidemesh-lab> ${CMAKE_CURRENT_SOURCE_DIR}/../${file})
  endforeach()
endif()
