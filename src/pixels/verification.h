// Whether video can take bands. Each function returns the cause and the mend for a 422, or nothing if it can.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

namespace touchline::pixels {

/// `cause` is a clause, such as "it is interlaced".
std::string refusal_for(std::string_view cause);

std::optional<std::string> check_init(std::string_view init);

/// What can be told at once, and without the initialisation segment, of one that is H.264.
std::optional<std::string> check_slices(std::string_view segment);

/// Decodes the base, and the base spliced with bands of noise, and compares every sample of the play. That
/// takes a tenth of a second or more. Throws if this machine has no decoder.
std::optional<std::string> verify_segment(std::string_view init, std::string_view segment);

/// verify_segment() for a segment that comes in parts. It keeps its decoders, so each part costs only its own
/// pictures.
class part_verifier {
 public:
  explicit part_verifier(std::string init);
  ~part_verifier();

  /// Takes the segment's next part. After a refusal it refuses them all.
  std::optional<std::string> verify_next(std::string_view part);

 private:
  class progress;
  std::string init_;
  std::unique_ptr<progress> progress_;
  std::optional<std::string> refusal_;
};

}  // namespace touchline::pixels
