#include "origin/archive/bucket_claims.h"

#include <fmt/format.h>

#include <fstream>
#include <iterator>

#include "origin/ingest/seals/seal_draft.h"
#include "util/files.h"

namespace touchline::origin {
namespace {

constexpr const char* claims_file = "bucket-claims";
constexpr millis claim_period_ms = 500;

}  // namespace

void write_bucket_claims(const std::filesystem::path& data_dir, const std::set<match_id>& matches) {
  util::write_file(data_dir / claims_file, fmt::format("{}\n", fmt::join(matches, " ")));
}

bucket_claims::bucket_claims(const archive_context& context, const std::filesystem::path& data_dir)
    : context_(context), timer_(context.clock, util::priority::upkeep) {
  std::ifstream listed(data_dir / claims_file);
  matches_.insert(std::istream_iterator<match_id>(listed), {});
  timer_.every(claim_period_ms, [this] { claim_next(); });
}

// A deleted match's head is changed too, since its video is still in the bucket.
void bucket_claims::claim_next() {
  if (writing_ || !context_.feed.current()) {
    return;
  }
  for (const match_id id : matches_) {
    const auto match = context_.feed.matches().find(id);
    if (match == context_.feed.matches().end() || !match->second.video().shares_archive_folder()) {
      continue;
    }
    video_head head = match->second.video();
    head.clear_shares_archive_folder();
    writing_ = true;
    context_.feed.commit(id, replace_head(match->second, head), [this](const outcome& result) {
      writing_ = false;
      if (result.held) {
        claim_next();
      }
    });
    return;
  }
}

}  // namespace touchline::origin
