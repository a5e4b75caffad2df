# Scenarios that are expected to fail: each shows one of the README's known issues. NAME.CHECK.jsonl passes only
# while that check is broken, so a fix must move it to tests/scenarios.
file(GLOB scenarios CONFIGURE_DEPENDS *.jsonl)
foreach(scenario ${scenarios})
  get_filename_component(file ${scenario} NAME)
  string(REPLACE "." ";" words ${file})
  list(GET words 0 name)
  list(GET words 1 check)
  set(routes anchored)
  if(plain IN_LIST words)
    set(routes plain)
  endif()
  add_test(NAME expected_to_fail.${name}
           COMMAND tidemesh-lab run ${scenario} --engine sim --threads 1 --routes ${routes})
  set_tests_properties(expected_to_fail.${name} PROPERTIES PASS_REGULAR_EXPRESSION "${check} +BROKEN")
endforeach()
