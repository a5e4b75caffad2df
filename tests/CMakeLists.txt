find_package(GTest REQUIRED)
include(GoogleTest)

# One program for each folder of unit tests. Under ctest, RapidCheck's seed is fixed.
file(GLOB SUITES CONFIGURE_DEPENDS LIST_DIRECTORIES true RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/unit unit/*)
if(NOT TIDEMESH_LAB)
  list(FILTER SUITES EXCLUDE REGEX "^lab")
endif()
if(NOT TIDEMESH_DAEMON)
  list(REMOVE_ITEM SUITES daemon)
endif()
foreach(suite ${SUITES})
  file(GLOB sources CONFIGURE_DEPENDS unit/${suite}/*.cpp)
  if(CMAKE_CROSSCOMPILING)
    list(FILTER sources EXCLUDE REGEX endurance_test)  # musl cannot say how much of its heap is in use
  endif()
  add_executable(test_${suite} ${sources})
  set_target_properties(test_${suite} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
  target_include_directories(test_${suite} PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
  target_link_libraries(test_${suite} PRIVATE tidemesh_core GTest::gtest_main GTest::gmock rapidcheck)
  if(suite MATCHES "^lab")
    target_link_libraries(test_${suite} PRIVATE tidemesh_lab)
  elseif(suite STREQUAL daemon)
    target_link_libraries(test_${suite} PRIVATE tidemesh_shell)
  endif()
  if(suite STREQUAL mesh)
    # For the simulator's model of the kernel's queues, which is only a header.
    target_include_directories(test_mesh PRIVATE ${PROJECT_SOURCE_DIR}/lab)
  endif()
  gtest_discover_tests(test_${suite} TEST_PREFIX unit.${suite}. DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
    NO_PRETTY_VALUES PROPERTIES ENVIRONMENT RC_PARAMS=seed=1)
endforeach()

# No test runs the benchmarks or the model under sanitizers or qemu, so there they are built only by name.
if(TIDEMESH_SANITIZE OR CMAKE_CROSSCOMPILING)
  set(BY_NAME EXCLUDE_FROM_ALL)
endif()

if(TIDEMESH_DAEMON)
  add_executable(bench_forwarding ${BY_NAME} bench/forwarding.cpp)
  target_link_libraries(bench_forwarding PRIVATE tidemesh_shell)
endif()

foreach(bench babel_links detour records)
  add_executable(bench_${bench} ${BY_NAME} bench/${bench}.cpp)
  target_include_directories(bench_${bench} PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
  target_link_libraries(bench_${bench} PRIVATE tidemesh_core GTest::gtest)
endforeach()

if(TIDEMESH_LAB)
  foreach(bench mesh survey)
    add_executable(bench_${bench} ${BY_NAME} bench/${bench}.cpp)
    target_include_directories(bench_${bench} PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
    target_link_libraries(bench_${bench} PRIVATE tidemesh_lab)
  endforeach()
endif()

# A fixed batch of the explorer, in parts that run side by side.
if(TIDEMESH_LAB)
  foreach(first RANGE 1 351 50)
    add_test(NAME explore.from_${first} COMMAND tidemesh-lab explore --first ${first} --seeds 50 --jobs 1 --shrink 0)
  endforeach()
  add_test(NAME explore.conflicts COMMAND tidemesh-lab explore --conflicts --seeds 50 --jobs 1 --shrink 0)
  add_test(NAME explore.steady_calls COMMAND tidemesh-lab explore --steady-calls --seeds 50 --jobs 1 --shrink 0)
  add_test(NAME explore.delays COMMAND tidemesh-lab explore --delays --seeds 30 --jobs 1 --shrink 0)
  foreach(first 1 51)
    add_test(NAME explore.sleepers_from_${first}
             COMMAND tidemesh-lab explore --sleepers --first ${first} --seeds 50 --jobs 1 --shrink 0)
  endforeach()
endif()

if(NOT CMAKE_CROSSCOMPILING)
  add_subdirectory(model ${BY_NAME})
endif()

if(TIDEMESH_DAEMON)
  add_subdirectory(next_release ${BY_NAME})
endif()

if(TIDEMESH_FUZZ)
  add_subdirectory(fuzz)
endif()

# The one test of the daemon itself that also runs cross-built.
if(TIDEMESH_DAEMON)
  string(REPEAT "0123456789abcdef" 4 key)
  # With the one blank filled in that the operator must.
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ../packaging/tidemesh.toml)
  file(READ ../packaging/tidemesh.toml example)
  string(REPLACE [[#operator_key = ""]] "operator_key = \"${key}\"" example "${example}")
  file(WRITE ${CMAKE_CURRENT_BINARY_DIR}/example/tidemesh.toml "${example}")
  file(GENERATE OUTPUT example/key CONTENT "${key}\n" FILE_PERMISSIONS OWNER_READ OWNER_WRITE)
  add_test(NAME example_configuration COMMAND tidemeshd --config example/tidemesh.toml --check)
  if(CMAKE_CROSSCOMPILING)
    # Once it has accepted the file, it reads the routing rules, and qemu-user cannot pass that request on.
    set_tests_properties(example_configuration PROPERTIES
      PASS_REGULAR_EXPRESSION "^tidemeshd: cannot ask the kernel: Not supported")
  endif()
endif()

if(TIDEMESH_LAB)
  add_subdirectory(scenarios)
  add_subdirectory(scenarios/by_chance)
  add_subdirectory(known)
  add_subdirectory(broken)
endif()
