find_package(nlohmann_json REQUIRED)
find_package(CLI11 REQUIRED)
find_package(Threads REQUIRED)

file(GLOB LAB_SOURCES CONFIGURE_DEPENDS
  scenario/*.cpp capacity/*.cpp world/*.cpp tcp/*.cpp checks/*.cpp report/*.cpp html/*.cpp sim/*.cpp explore/*.cpp
  procs/*.cpp span/*.cpp realtime/*.cpp)
# The simulator runs the daemon's own code that fills the BPF programs' maps. This makes no system call.
foreach(name bindings holders map_exits maps map_forwarding networks next_hops)
  list(APPEND LAB_SOURCES ../src/linux/kernel/${name}.cpp)
endforeach()
add_library(tidemesh_lab STATIC ${LAB_SOURCES})
target_include_directories(tidemesh_lab PUBLIC .)
target_link_libraries(tidemesh_lab PUBLIC tidemesh_core nlohmann_json::nlohmann_json CLI11::CLI11 Threads::Threads)
pkg_check_modules(MNL REQUIRED IMPORTED_TARGET libmnl)
target_link_libraries(tidemesh_lab PUBLIC PkgConfig::MNL)

# The procs engine embeds this library, and preloads it into daemons whose clocks are to be wrong or slow.
add_library(clocks MODULE procs/preload/clocks.cpp)
target_include_directories(clocks PRIVATE . ../src)
target_compile_options(clocks PRIVATE -fno-sanitize=all)
target_link_options(clocks PRIVATE -fno-sanitize=all -s)
add_dependencies(tidemesh_lab clocks)
set(CLOCKS_LIBRARY ${CMAKE_CURRENT_BINARY_DIR}/libclocks.so)
set_source_files_properties(procs/clocks.cpp PROPERTIES
  OBJECT_DEPENDS ${CLOCKS_LIBRARY} COMPILE_DEFINITIONS CLOCKS_LIBRARY="${CLOCKS_LIBRARY}")

set(RUN "@RUN@") # filled in when a report is written
embed_page(page html/assets/page.html STYLE ../web/page.css
  SCRIPT ../web/common.js ../web/map.js html/assets/run.js html/assets/charts.js html/assets/page.js)
target_include_directories(tidemesh_lab PRIVATE ${CMAKE_CURRENT_BINARY_DIR})

add_executable(tidemesh-lab main.cpp)
target_link_libraries(tidemesh-lab PRIVATE tidemesh_lab)
