add_executable(both_programs both_programs.cpp)
target_link_options(both_programs PRIVATE -Wl,--gc-sections,--icf=safe,-O2)
foreach(program tidemeshd tidemeshctl)
  get_target_property(sources ${program} SOURCES)
  list(TRANSFORM sources PREPEND ${PROJECT_SOURCE_DIR}/src/)
  add_library(${program}_part OBJECT ${sources})
  target_compile_definitions(${program}_part PRIVATE main=${program}_main)
  target_compile_options(${program}_part PRIVATE -Oz)
  target_link_libraries(${program}_part PUBLIC tidemesh_shell)
  target_link_libraries(both_programs PRIVATE ${program}_part)
endforeach()

add_custom_target(openwrt DEPENDS both_programs VERBATIM
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/pack ${CMAKE_SYSTEM_PROCESSOR} ${PROJECT_VERSION} $<TARGET_FILE:both_programs>
          ${PROJECT_BINARY_DIR}/..)
