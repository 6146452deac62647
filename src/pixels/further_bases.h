// A rendition's *further bases* are other pictures for the same frames, such as the clean one, which is all
// play. Each is an ordinary fragment with the composite's size and parameter sets, so a player can be given
// one in place of any segment.
//
// An encoder sends them inside the usual base: in front of each fragment goes a `tlbs` box for each, which
// holds a byte for its kind and then its own fragment. So they share the usual base's upload, place on the
// timeline and takeovers, and nothing has to pair them up.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "model/match.pb.h"

namespace touchline::pixels {

/// `fragment` is the usual base's, and may begin with a `styp` box.
void attach_base(std::string& fragment, model::base_kind kind, std::string_view further);

/// The bytes that each further base takes in the segment, which may be any bytes at all.
std::map<model::base_kind, std::size_t> bases_attached(std::string_view segment);

/// One base of a segment or of some of its parts, as if it had been sent alone. Empty if there is none.
std::string detach_base(std::string_view segment, model::base_kind kind);

/// The cause and the mend for a 422, unless each further base can stand in for the composite. Those of a
/// multiplex may leave tracks out. Only headers are read.
std::optional<std::string> check_further_bases(std::string_view segment, bool multiplex);

}  // namespace touchline::pixels
