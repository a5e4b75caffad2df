find_package(Threads REQUIRED)
pkg_check_modules(KERNEL REQUIRED libbpf libmnl)
# These three are only headers.
find_path(JSON_INCLUDE nlohmann/json.hpp REQUIRED)
find_path(CLI11_INCLUDE CLI/CLI.hpp REQUIRED)
find_path(TOML_INCLUDE toml++/toml.h REQUIRED)

# The BPF programs, for the byte order of the machine that will run them. MIPS's kernel headers ask for it by
# a name of their own. libbpf reads the maps' shapes from the debugging information.
find_program(BPF_COMPILER NAMES clang++ REQUIRED)
find_path(KERNEL_INCLUDE asm/types.h REQUIRED)
if(CMAKE_CXX_BYTE_ORDER STREQUAL BIG_ENDIAN)
  set(bpf_target bpfeb -D__MIPSEB__)
else()
  set(bpf_target bpfel -D__MIPSEL__)
endif()
set(bpf_source ${CMAKE_CURRENT_SOURCE_DIR}/linux/bpf/programs.bpf.cpp)
set(bpf_object ${CMAKE_CURRENT_BINARY_DIR}/programs.bpf.o)
add_custom_command(OUTPUT ${bpf_object} DEPENDS ${bpf_source} DEPFILE ${bpf_object}.d
  COMMAND ${BPF_COMPILER} -target ${bpf_target} -std=c++20 -O2 -g -fno-exceptions -Wall -Wextra
          -Wno-missing-field-initializers -I${CMAKE_CURRENT_SOURCE_DIR} -idirafter ${KERNEL_INCLUDE}
          -fdebug-prefix-map=${PROJECT_SOURCE_DIR}=. -MD -MF ${bpf_object}.d -c ${bpf_source} -o ${bpf_object})
# The object stays in memory, so DWARF goes and the rest is compressed. Without .BTF.ext no function would be
# VERIFIED_ONCE.
find_program(BPF_STRIP NAMES llvm-strip llvm-strip-14 llvm-strip-19 REQUIRED)
add_custom_command(OUTPUT ${bpf_object} APPEND
  COMMAND ${BPF_STRIP} --strip-debug --wildcard -N "LBB*" ${bpf_object})
add_custom_command(OUTPUT ${bpf_object}.gz DEPENDS ${bpf_object} COMMAND gzip -9nkf ${bpf_object})
set_source_files_properties(linux/kernel/bpf_object.cpp PROPERTIES
  OBJECT_DEPENDS ${bpf_object}.gz COMPILE_DEFINITIONS TIDEMESH_BPF_OBJECT="${bpf_object}.gz")

set(counters ${CMAKE_CURRENT_BINARY_DIR}/generated/counters.inc)
string(REGEX REPLACE "/[^/;]+\\.cpp" "/*.[ch]pp" core_folders "${CORE_SOURCES}")
list(REMOVE_DUPLICATES core_folders)
file(GLOB core_files CONFIGURE_DEPENDS ${core_folders})
list(FILTER core_files EXCLUDE REGEX "/base/hpke.cpp$")  # whose labels look like counters
add_custom_command(OUTPUT ${counters} DEPENDS list_counters.cmake ${core_files} VERBATIM
  COMMAND ${CMAKE_COMMAND} "-DSOURCES=${core_files}" -DOUTPUT=${counters} -P ${CMAKE_CURRENT_SOURCE_DIR}/list_counters.cmake)

embed_page(live_map ../web/live_map.html STYLE ../web/page.css SCRIPT ../web/common.js ../web/map.js ../web/live_map.js)

# The daemon but for main(), so that tests can link it.
file(GLOB SHELL_SOURCES CONFIGURE_DEPENDS linux/*.cpp linux/io/*.cpp linux/kernel/*.cpp border/*.cpp history/*.cpp commands/*.cpp upgrade/*.cpp backup/*.cpp
  daemon/*.cpp)
list(FILTER SHELL_SOURCES EXCLUDE REGEX "/main.cpp$")
add_library(tidemesh_shell STATIC ${SHELL_SOURCES} ${counters})
target_include_directories(tidemesh_shell PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_include_directories(tidemesh_shell SYSTEM PUBLIC ${JSON_INCLUDE} PRIVATE ${TOML_INCLUDE})
target_include_directories(tidemesh_shell SYSTEM PUBLIC ${KERNEL_INCLUDE_DIRS})
# Or on a 32-bit router, stat and readdir fail on a file system with 64-bit numbers.
target_compile_definitions(tidemesh_shell PUBLIC _FILE_OFFSET_BITS=64)
target_compile_definitions(tidemesh_shell PRIVATE TOML_ENABLE_FORMATTERS=0)
if(NOT CMAKE_CROSSCOMPILING)
  # LLVM's C++ library has no from_chars for fractions.
  target_compile_definitions(tidemesh_shell PRIVATE TOML_FLOAT_CHARCONV=1)
endif()
target_link_libraries(tidemesh_shell PUBLIC tidemesh_core ${KERNEL_LDFLAGS} Threads::Threads)
# All of the program stays in memory, so code that runs for no packet and no roam is built for size.
# GCC then takes a checked std::optional for uninitialised.
file(GLOB seldom_run CONFIGURE_DEPENDS admin/*.cpp backup/*.cpp commands/*.cpp daemon/*.cpp history/*.cpp ownership/*.cpp
  records/*.cpp store/*.cpp upgrade/*.cpp border/firewall*.cpp border/uplink*.cpp linux/kernel/interface*.cpp)
set_source_files_properties(${seldom_run} leasing/store.cpp leasing/quorum.cpp leasing/witness.cpp linux/garden.cpp
  linux/airwaves.cpp linux/neighbour_report.cpp roaming/next_radios.cpp
  linux/io/disk.cpp linux/io/nft.cpp linux/io/process.cpp linux/io/stream_server.cpp linux/kernel/access_ports.cpp
  linux/kernel/features.cpp linux/kernel/filters.cpp linux/kernel/links.cpp linux/kernel/networks.cpp
  linux/kernel/routing_tables.cpp linux/kernel/surroundings.cpp linux/kernel/sysctls.cpp linux/kernel/undo.cpp
  DIRECTORY . .. PROPERTIES COMPILE_OPTIONS "-Os;-Wno-unknown-warning-option;-Wno-maybe-uninitialized")
# A failed assertion gives its file and line. Its function's name in full, with all template arguments, adds little.
foreach(library tidemesh_core tidemesh_shell)
  target_compile_definitions(${library} PRIVATE $<$<CXX_COMPILER_ID:GNU>:__PRETTY_FUNCTION__=__func__>)
endforeach()

add_executable(tidemeshd daemon/main.cpp)
target_link_libraries(tidemeshd PRIVATE tidemesh_shell -Wl,--gc-sections)
if(TIDEMESH_STATIC)
  # Debian has no static libmnl, so libmnl and the C library stay shared.
  target_link_libraries(tidemeshd PRIVATE tidemesh_core -l:libbpf.a -l:libelf.a -l:libhogweed.a -l:libgmp.a
    -l:libnettle.a -l:libb2.a -l:libz.a
    -static-libstdc++ -static-libgcc -Wl,--as-needed -Wl,-z,now -Wl,-z,pack-relative-relocs)
  # A daemon wakes with a cold cache, so the functions that its turns run lie side by side.
  set(hot_list ${PROJECT_SOURCE_DIR}/packaging/hot-functions.txt)
  set(hot_script ${CMAKE_CURRENT_BINARY_DIR}/hot-functions.ld)
  file(READ ${hot_list} hot)
  string(REGEX REPLACE "([^\n]+)" "*(.text.\\1*)" hot "${hot}")
  file(GENERATE OUTPUT ${hot_script} CONTENT "SECTIONS { .text.hot : {\n${hot}} } INSERT BEFORE .text;\n")
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${hot_list})
  set_property(TARGET tidemeshd PROPERTY LINK_DEPENDS ${hot_script})
  target_link_options(tidemeshd PRIVATE -ffunction-sections -T${hot_script})
endif()

add_executable(tidemeshctl ctl/main.cpp ctl/report.cpp ctl/signer.cpp ctl/tables.cpp ctl/updates.cpp)
target_include_directories(tidemeshctl SYSTEM PRIVATE ${CLI11_INCLUDE})
target_link_libraries(tidemeshctl PRIVATE tidemesh_shell)
