#include "origin/ingest/seals/uploaded_bases.h"

#include <ranges>

#include "pixels/further_bases.h"

namespace touchline::origin {

uploaded_bases uploaded_bases::of(std::string segment, std::uint32_t planned_parts) {
  const auto attached = pixels::bases_attached(segment);
  if (planned_parts > 1 || attached.empty()) {
    return in_parts(blob::of(std::move(segment)));
  }
  uploaded_bases split{.blobs = {blob::of(pixels::detach_base(segment, model::usual_base))},
                       .refusal = pixels::check_further_bases(segment, false)};
  if (split.refusal) {
    return split;
  }
  for (const model::base_kind kind : attached | std::views::keys) {
    model::further_base& listed = *split.further.Add();
    listed.set_kind(kind);
    listed.set_hash(split.blobs.emplace_back(blob::of(pixels::detach_base(segment, kind))).hash);
  }
  return split;
}

uploaded_bases uploaded_bases::in_parts(blob parts) {
  uploaded_bases whole{.blobs = {std::move(parts)}};
  for (const auto& [kind, size] : pixels::bases_attached(*whole.usual().bytes)) {
    whole.further.Add()->set_kind(kind);
  }
  return whole;
}

std::size_t usual_size(std::string_view segment) {
  std::size_t size = segment.size();
  for (const auto& [kind, further] : pixels::bases_attached(segment)) {
    size -= further;
  }
  return size;
}

}  // namespace touchline::origin
