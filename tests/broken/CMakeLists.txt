find_package(Python3 REQUIRED)
set(BREAKS ${Python3_EXECUTABLE} -B ${CMAKE_CURRENT_SOURCE_DIR}/breaks.py)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS breaks.py)
execute_process(COMMAND ${BREAKS} --list file OUTPUT_VARIABLE copies COMMAND_ERROR_IS_FATAL ANY)
execute_process(COMMAND ${BREAKS} --list name OUTPUT_VARIABLE names COMMAND_ERROR_IS_FATAL ANY)

list(TRANSFORM copies PREPEND ${CMAKE_CURRENT_BINARY_DIR}/)
add_custom_command(OUTPUT ${copies} COMMAND ${BREAKS} --copy-to ${CMAKE_CURRENT_BINARY_DIR}
  DEPENDS breaks.py ${CORE_SOURCES})

# The linker takes the altered copies, and so never looks for their originals in the library.
add_executable(broken-lab ${PROJECT_SOURCE_DIR}/lab/main.cpp ${copies})
set_source_files_properties(${copies} PROPERTIES COMPILE_OPTIONS -w)
set_target_properties(broken-lab PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}
  EXPORT_COMPILE_COMMANDS OFF)
target_link_libraries(broken-lab PRIVATE tidemesh_lab)

foreach(name ${names})
  add_test(NAME broken.${name} COMMAND ${BREAKS} --try ${name} --lab $<TARGET_FILE:broken-lab>)
endforeach()
