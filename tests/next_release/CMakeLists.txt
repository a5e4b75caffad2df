find_package(Python3 REQUIRED)
set(ADDITIONS ${Python3_EXECUTABLE} -B ${CMAKE_CURRENT_SOURCE_DIR}/additions.py)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS additions.py)
execute_process(COMMAND ${ADDITIONS} OUTPUT_VARIABLE files COMMAND_ERROR_IS_FATAL ANY)

list(TRANSFORM files PREPEND ${PROJECT_SOURCE_DIR}/src/ OUTPUT_VARIABLE originals)
list(TRANSFORM files PREPEND ${CMAKE_CURRENT_BINARY_DIR}/ OUTPUT_VARIABLE copies)
add_custom_command(OUTPUT ${copies} COMMAND ${ADDITIONS} ${CMAKE_CURRENT_BINARY_DIR} DEPENDS additions.py ${originals})

# The linker takes the altered copies, and so never looks for their originals in the library.
add_executable(next-tidemeshd $<TARGET_OBJECTS:tidemeshd> ${copies})
set_target_properties(next-tidemeshd PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}
  OUTPUT_NAME tidemeshd EXPORT_COMPILE_COMMANDS OFF)
get_target_property(libraries tidemeshd LINK_LIBRARIES)
target_link_libraries(next-tidemeshd PRIVATE ${libraries} -s)
