# hls.js is pinned by package-lock.json. It is installed in the build folder, without the development tools.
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
