# The operator's commands on a running cluster.
file(GLOB modules CONFIGURE_DEPENDS test_*.py)
foreach(module ${modules})
  cmake_path(GET module STEM stem)
  string(REPLACE test_ operating. name ${stem})
  add_test(NAME ${name} COMMAND python3 -B -m unittest operating.${stem})
  set_tests_properties(${name} PROPERTIES TIMEOUT 600 COST 100 WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}/tests
                       ENVIRONMENT TOUCHLINE=$<TARGET_FILE:touchline>)
endforeach()
