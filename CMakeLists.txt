cmake_minimum_required(VERSION 3.25)
project(tidemesh VERSION 0.7.0 LANGUAGES CXX)

option(TIDEMESH_DAEMON "Build tidemeshd and tidemeshctl" ON)
option(TIDEMESH_LAB "Build tidemesh-lab" ON)
option(TIDEMESH_TESTS "Build the tests" ON)
# The next three find faults, and their gains were not measured (journal/switches.md).
# Off because a newer compiler's warnings would stop a user's build. CI turns it on.
option(TIDEMESH_WERROR "Treat warnings as errors" OFF)
# Off because it needs clang++ and makes slow programs. `./test fuzz` turns it on (journal/fuzzing.md).
option(TIDEMESH_FUZZ "Build the fuzzers, with clang++ and sanitizers" OFF)
# Off because the programs become slow and large. Turn it on to trace a crash, as `./test sanitized` does.
set(TIDEMESH_SANITIZE "" CACHE STRING "Value for -fsanitize, such as address,undefined")

if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "" FORCE)
endif()
# Assertions guard our own invariants, so they stay on in releases.
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")
set(CMAKE_CXX_FLAGS_MINSIZEREL -Os)
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

# clang 19 takes for shadowing the only way in which clang 14 can capture a structured binding.
add_compile_options(-Wall -Wextra $<$<CXX_COMPILER_ID:GNU>:-Wshadow> -Wno-missing-field-initializers
  $<$<BOOL:${TIDEMESH_WERROR}>:-Werror>)
# A fused multiply-add rounds differently, and a seed must repeat on every processor.
add_compile_options(-ffp-contract=off)
if(TIDEMESH_FUZZ)
  set(TIDEMESH_SANITIZE address,undefined,fuzzer-no-link)
  add_compile_definitions(_GLIBCXX_ASSERTIONS)
endif()
if(TIDEMESH_SANITIZE)
  add_compile_options(-fsanitize=${TIDEMESH_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${TIDEMESH_SANITIZE})
endif()

find_package(PkgConfig REQUIRED)
find_package(fmt REQUIRED)
find_package(Boost 1.81 REQUIRED)
# Shared libraries would take 2 MB more of the 12 that a router may use.
include(CMakeDependentOption)
cmake_dependent_option(TIDEMESH_STATIC "Link most of tidemeshd's libraries statically" ON
  "NOT TIDEMESH_SANITIZE;NOT CMAKE_CROSSCOMPILING" OFF)
add_compile_options(-ffunction-sections -fdata-sections)
pkg_check_modules(CORE REQUIRED hogweed nettle libb2 zlib)

# The protocol core: no I/O, clock, threads or globals.
file(GLOB CORE_SOURCES CONFIGURE_DEPENDS
  src/base/*.cpp src/store/*.cpp src/babel/*.cpp src/mesh/*.cpp src/table/*.cpp src/leasing/*.cpp src/roaming/*.cpp
  src/exits/*.cpp src/records/*.cpp
  src/access/*.cpp src/admin/*.cpp src/core/*.cpp src/ownership/*.cpp src/router/*.cpp)
add_library(tidemesh_core STATIC ${CORE_SOURCES})
target_include_directories(tidemesh_core PUBLIC src ${CORE_INCLUDE_DIRS})
target_compile_definitions(tidemesh_core INTERFACE TIDEMESH_VERSION="${PROJECT_VERSION}")
target_link_libraries(tidemesh_core PUBLIC Boost::headers ${CORE_LDFLAGS})
if(TIDEMESH_SANITIZE)
  # Instrumenting fmt again in every file that uses it would be a quarter of the build.
  target_link_libraries(tidemesh_core PUBLIC fmt::fmt)
else()
  target_link_libraries(tidemesh_core PUBLIC fmt::fmt-header-only)
  # Or fmt links std::locale, and with it every facet of the C++ library.
  target_compile_definitions(tidemesh_core PUBLIC "FMT_STATIC_THOUSANDS_SEPARATOR=','")
endif()

include(web/embed_page.cmake)

if(TIDEMESH_DAEMON)
  add_subdirectory(src)
endif()

if(TIDEMESH_LAB)
  add_subdirectory(lab)
endif()

if(TIDEMESH_DAEMON)
  add_subdirectory(packaging)
endif()

if(TIDEMESH_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()
