// The DASH-IF's CPIX documents, as SPEKE 2.0 exchanges them: the caller chooses a key's id and lists the DRM
// systems, and the key service fills in the key and each system's signalling. One key serves every track.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "model/match.pb.h"

namespace touchline::media::cenc {

struct cpix_question {
  std::string content_id;
  std::string key_id;  // the service may answer with another id, or another IV
  std::string iv;
  /// By name. Each must be in the answer. If there are none, the three commercial ones are asked about, and
  /// any one system will do.
  std::vector<std::string> systems;
  std::optional<std::uint32_t> period;  // if keys rotate
};

struct cpix_answer {
  model::content_key described;  // it is not wrapped yet
  std::string key;
};

std::string write_cpix(const cpix_question& asked);

/// Throws `unsupported`, with a clause that quotes nothing of the document.
cpix_answer read_cpix(std::string_view text, const cpix_question& asked);

}  // namespace touchline::media::cenc
