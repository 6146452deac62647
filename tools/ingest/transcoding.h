// What `touchline ingest` asks of the transcoder's process, and what comes back. transcoding.proto has the
// form.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "ingest/hls_file.h"
#include "ingest/input.h"
#include "ingest/ladder.h"

namespace touchline::ingest {

struct transcoding_job {
  input_options input;
  ladder_options ladder;
  std::optional<millis> delay_ms;  // from the camera to this host
};

std::string to_argument(const transcoding_job& job);
/// Throws unless to_argument() made it.
transcoding_job from_argument(std::string_view argument);

struct transcoding_report {
  hls_file file;
  std::string failure;  // if there is one, there is no file
};

std::string serialize(transcoding_report report);
/// Takes one off the front, if all of it has come.
std::optional<transcoding_report> take_report(std::string_view& bytes);

}  // namespace touchline::ingest
