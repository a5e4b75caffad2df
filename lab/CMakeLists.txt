find_package(nlohmann_json REQUIRED)
find_package(CLI11 REQUIRED)
find_package(Threads REQUIRED)

file(GLOB LAB_SOURCES CONFIGURE_DEPENDS
  scenario/*.cpp world/*.cpp checks/*.cpp report/*.cpp sim/*.cpp explore/*.cpp procs/*.cpp)
add_library(tidemesh_lab STATIC ${LAB_SOURCES})
target_include_directories(tidemesh_lab PUBLIC .)
target_link_libraries(tidemesh_lab PUBLIC tidemesh_core nlohmann_json::nlohmann_json CLI11::CLI11 Threads::Threads)
pkg_check_modules(MNL REQUIRED IMPORTED_TARGET libmnl)
target_link_libraries(tidemesh_lab PUBLIC PkgConfig::MNL)
