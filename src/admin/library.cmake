# hls.js and a reader of YAML are pinned by package-lock.json. They are installed in the build folder, without the development tools.
set(npm_dir ${CMAKE_BINARY_DIR}/npm)
set(hls_js ${npm_dir}/node_modules/hls.js/dist/hls.min.js)
find_program(npm_program npm REQUIRED)
add_custom_command(OUTPUT ${hls_js}
  DEPENDS ${CMAKE_SOURCE_DIR}/package-lock.json
  COMMAND ${CMAKE_COMMAND} -E copy ${CMAKE_SOURCE_DIR}/package.json ${CMAKE_SOURCE_DIR}/package-lock.json .
  COMMAND ${npm_program} ci --omit=dev --ignore-scripts --no-audit --no-fund --prefer-offline
          --loglevel=error
  COMMAND ${CMAKE_COMMAND} -E touch ${hls_js}
  WORKING_DIRECTORY ${npm_dir}
  COMMENT "Fetching hls.js")
file(MAKE_DIRECTORY ${npm_dir})
touchline_generate(hls_js ${hls_js})

file(GLOB pages CONFIGURE_DEPENDS web/*.html web/*.js web/*.css web/*.svg)
touchline_embed(touchline_admin web_files ${pages} ${hls_js})

file(GLOB api_sources CONFIGURE_DEPENDS api/*.yaml)
set(openapi_json ${CMAKE_BINARY_DIR}/generated/openapi.json)
add_custom_command(OUTPUT ${openapi_json}
  DEPENDS ${api_sources} ${CMAKE_SOURCE_DIR}/api/bundle.js ${hls_js}
  COMMAND node ${CMAKE_SOURCE_DIR}/api/bundle.js ${openapi_json} ${PROJECT_VERSION} ${api_sources}
  WORKING_DIRECTORY ${npm_dir}
  COMMENT "Bundling the API's description")
touchline_embed(touchline_admin api_description ${openapi_json})
