#include "render/metadata_compositor.h"

#include "overlay/compositor.h"

namespace touchline::render {
namespace {

class metadata_source final : public prepared_source {
 public:
  metadata_source(const model::match_info& match, const model::seal& sealed, shared_bytes base,
                  std::shared_ptr<overlay::part_proofs> proofs, const source_key& key)
      : overlays_(match, sealed, base, std::move(proofs), key.part),
        video_(key.boxes_only ? nullptr : std::move(base)) {}

  [[nodiscard]] buffer_chain render(combination variant) const override {
    return {share(video_ ? overlays_.head(variant) : overlays_.box(variant))};
  }
  [[nodiscard]] shared_bytes tail() const override { return video_; }
  [[nodiscard]] buffer_chain plain() const override { return {share(overlays_.plain())}; }

 private:
  overlay::compositor overlays_;
  shared_bytes video_;
};

}  // namespace

std::shared_ptr<const prepared_source> metadata_compositor::prepare(const source_key& key,
                                                                    const model::match_info& match,
                                                                    const model::seal& sealed,
                                                                    shared_bytes base) {
  return std::make_shared<metadata_source>(match, sealed, std::move(base), proofs_for(key, sealed), key);
}

std::shared_ptr<overlay::part_proofs> metadata_compositor::proofs_for(const source_key& key,
                                                                      const model::seal& sealed) {
  if (sealed.parts().empty()) {
    return nullptr;
  }
  std::erase_if(proofs_, [](const auto& each) { return each.second.expired(); });
  std::weak_ptr<overlay::part_proofs>& kept = proofs_[{key.match, key.sequence, key.track}];
  const auto proofs = kept.expired() ? std::make_shared<overlay::part_proofs>() : kept.lock();
  kept = proofs;
  return proofs;
}

}  // namespace touchline::render
