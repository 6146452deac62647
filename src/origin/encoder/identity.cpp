#include "origin/encoder/identity.h"

#include <fmt/format.h>

#include "origin/encoder/state.h"
#include "util/bytes.h"

namespace touchline::origin::encoder {
namespace {

constexpr std::string_view id_mark = ".id-";
constexpr std::size_t random_bytes = 8;
constexpr std::size_t check_digits = 16;

/// A restore can give a match's id out again, but not the signature of the request that created it.
std::string with_check(const video_head& match, std::string_view stem) {
  return fmt::format("{}{:0{}x}", stem,
                     util::stable_hash(stem, util::stable_hash(match.info().id(), match.created_by())),
                     check_digits);
}

}  // namespace

std::string new_id(const video_head& match, std::string_view name) {
  return with_check(match,
                    fmt::format("{}{}{}", name, id_mark, util::to_hex(util::random_bytes(random_bytes))));
}

bool was_given_for(const video_head& match, std::string_view id) {
  return id.size() > check_digits && id == with_check(match, id.substr(0, id.size() - check_digits));
}

std::string_view encoder_of(std::string_view path) {
  const std::string_view first = path.substr(0, path.find('/'));
  return first.find(id_mark) == std::string_view::npos ? std::string_view() : first;
}

std::string_view encoder_of(const encoder_run& run) {
  return is_in_order(run) ? folder_of(run.newest().path()) : encoder_of(run.newest().path());
}

}  // namespace touchline::origin::encoder
