# cmake -G Ninja -B build-fuzz -DCMAKE_CXX_COMPILER=clang++ -DTIDEMESH_FUZZ=ON
# ninja -C build-fuzz fuzzers && ctest --test-dir build-fuzz -L fuzz -j3

# Under ctest each fuzzer has a fixed seed and number of runs, which take about half a minute.
set(usual_runs 30000)
set(runs_mesh 4000)
set(runs_store 15000)
set(runs_update 3000)

add_library(fuzz_support STATIC recording.cpp script.cpp subject.cpp)
target_include_directories(fuzz_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(fuzz_support PUBLIC tidemesh_core)

add_executable(fuzz_seeds seeds.cpp)
target_link_libraries(fuzz_seeds PRIVATE fuzz_support)
add_custom_target(fuzzers DEPENDS fuzz_seeds)

set(corpus ${PROJECT_BINARY_DIR}/corpus)
add_test(NAME fuzz.seeds COMMAND fuzz_seeds ${corpus})
set_tests_properties(fuzz.seeds PROPERTIES LABELS fuzz FIXTURES_SETUP corpus)

foreach(name access answers detour history mesh neighbour_report records store update uplink_echo window)
  add_executable(fuzz_${name} ${name}.cpp)
  target_link_libraries(fuzz_${name} PRIVATE fuzz_support)
  target_link_options(fuzz_${name} PRIVATE -fsanitize=fuzzer)
  add_dependencies(fuzzers fuzz_${name})
  set(runs ${runs_${name}} ${usual_runs})
  list(GET runs 0 runs)
  # Mutations follow the values that are compared, and some of those are addresses. So setarch fixes them.
  # A whole router has so many features that the entropic schedule's books take half of the time.
  add_test(NAME fuzz.${name} WORKING_DIRECTORY ${PROJECT_BINARY_DIR}
    COMMAND setarch --addr-no-randomize $<TARGET_FILE:fuzz_${name}> -seed=1 -runs=${runs} -reload=0
            -max_len=4096 -timeout=20 -malloc_limit_mb=64 -entropic=0 ${corpus}/${name})
  set_tests_properties(fuzz.${name} PROPERTIES LABELS fuzz FIXTURES_REQUIRED corpus)
endforeach()

# The history's reader is outside the core, and begins with a file that a daemon wrote.
set(src ${PROJECT_SOURCE_DIR}/src)
target_sources(fuzz_history PRIVATE ${src}/history/files.cpp ${src}/history/search.cpp ${src}/history/wall_time.cpp
  ${src}/history/port_search.cpp
  ${src}/linux/io/log.cpp ${src}/linux/io/room.cpp ${src}/linux/io/system.cpp)
add_test(NAME fuzz.history_seeds COMMAND ${CMAKE_COMMAND} -E copy_directory
  ${PROJECT_SOURCE_DIR}/tests/system/state_of_0.4.0/history ${corpus}/history)
set_tests_properties(fuzz.history_seeds PROPERTIES LABELS fuzz FIXTURES_SETUP corpus DEPENDS fuzz.seeds)

target_sources(fuzz_answers PRIVATE ${src}/commands/diagnosis.cpp ${src}/history/daily_totals.cpp)
add_test(NAME fuzz.answers_seeds COMMAND ${CMAKE_COMMAND} -E make_directory ${corpus}/answers)
set_tests_properties(fuzz.answers_seeds PROPERTIES LABELS fuzz FIXTURES_SETUP corpus DEPENDS fuzz.seeds)

target_sources(fuzz_neighbour_report PRIVATE ${src}/linux/neighbour_report.cpp ${src}/linux/hostapd_files.cpp
  ${src}/linux/io/log.cpp ${src}/linux/io/room.cpp ${src}/linux/io/system.cpp)
