#include "render/metadata_compositor.h"

#include "overlay/compositor.h"

namespace touchline::render {
namespace {

class metadata_source final : public prepared_source {
 public:
  metadata_source(const model::match_info& match, const model::seal& sealed, shared_bytes base,
                  std::shared_ptr<overlay::part_proofs> proofs, const source_key& key)
      : overlays_(match, sealed, base, std::move(proofs), key.part),
        base_(std::move(base)),
        boxes_only_(key.boxes_only) {}

  [[nodiscard]] buffer_chain render(combination variant) const override {
    return {share(boxes_only_ ? overlays_.box(variant) : overlays_.head(variant))};
  }
  [[nodiscard]] shared_bytes tail() const override { return boxes_only_ ? nullptr : base_; }
  [[nodiscard]] buffer_chain plain() const override { return {share(overlays_.plain_head()), base_}; }

 private:
  overlay::compositor overlays_;
  shared_bytes base_;
  bool boxes_only_;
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
