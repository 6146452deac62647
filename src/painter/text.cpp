// Text, shaped by Pango, which also finds a font for each script and orders text that runs both ways.
#include <pango/pangocairo.h>

#include <cmath>

#include "painter/items.h"

namespace touchline::painter {
namespace {

constexpr const char* font_families = "Inter, Noto Sans Arabic UI, Noto Sans, sans-serif";
/// Of the size. Capitals and digits are centred in the band, whatever else is on the line.
constexpr double capital_height = 0.727;
constexpr double box_padding = 0.42;
constexpr double box_height = 1.28;
/// Sizes of wrapped text, in a picture 1280 wide.
constexpr int largest_wrapped_size = 21;
constexpr int smallest_legible_size = 16;

PangoContext* shared_context() {
  thread_local const auto context = [] {
    owned<PangoContext, g_object_unref> made(
        pango_font_map_create_context(pango_cairo_font_map_get_default()));
    const owned<cairo_font_options_t, cairo_font_options_destroy> options(cairo_font_options_create());
    cairo_font_options_set_antialias(options.get(), CAIRO_ANTIALIAS_GRAY);
    cairo_font_options_set_hint_style(options.get(), CAIRO_HINT_STYLE_SLIGHT);
    pango_cairo_context_set_font_options(made.get(), options.get());
    return made;
  }();
  return context.get();
}

class text final : public item {
 public:
  text(const band_context& band, const nlohmann::json& content)
      : band_(band), content_(content), layout_(pango_layout_new(shared_context())) {
    const auto& words = content.at("text").get_ref<const std::string&>();
    pango_layout_set_text(layout_.get(), words.data(), static_cast<int>(words.size()));
    pango_layout_set_single_paragraph_mode(layout_.get(), TRUE);
    const owned<PangoAttrList, pango_attr_list_unref> attributes(pango_attr_list_new());
    pango_attr_list_insert(attributes.get(),
                           pango_attr_language_new(pango_language_from_string(band.language.c_str())));
    // Digits of one width keep a clock from jittering.
    pango_attr_list_insert(attributes.get(), pango_attr_font_features_new("tnum"));
    pango_layout_set_attributes(layout_.get(), attributes.get());
    set_font(1);
  }

  [[nodiscard]] double width() const override {
    if (content_.contains("width")) {
      return content_.at("width").get<double>() * band_.job.scale;
    }
    return extents().width + (content_.contains("box") ? 2 * box_padding * size_ : 0);
  }
  [[nodiscard]] bool shrinks() const override {
    return !content_.contains("width") && !content_.contains("box");
  }
  void set_type_scale(double share) override { set_font(share); }

  void draw(const rectangle& slot) override {
    if (content_.contains("box")) {
      band_.target.fill(slot.centred(slot.width, box_height * size_), colour::parse(content_.at("box")),
                        size_ / 6);
    }
    if (shrinks() && slot.width < width()) {
      content_.contains("wrap") ? wrap_in(slot) : cut_to(slot.width);
    }
    if (pango_layout_get_unknown_glyphs_count(layout_.get()) > 0) {
      band_.flaw =
          "Its text has a character that no font here can draw. Leave that out, or put it in the logo.";
    }
    const PangoRectangle used = extents();
    const double top = pango_layout_get_line_count(layout_.get()) > 1
                           ? (slot.height - used.height) / 2
                           : ((slot.height + (capital_height * size_)) / 2) -
                                 pango_units_to_double(pango_layout_get_baseline(layout_.get()));
    cairo_move_to(band_.target.context(), std::round(slot.x + ((slot.width - used.width) / 2) - used.x),
                  std::round(slot.y + top));
    band_.target.use(content_.contains("colour") ? colour::parse(content_.at("colour"))
                                                 : band_.background.ink());
    pango_cairo_show_layout(band_.target.context(), layout_.get());
  }

 private:
  void set_font(double share) {
    size_ = std::round(content_.at("size").get<double>() * band_.job.scale * share);
    const owned<PangoFontDescription, pango_font_description_free> font(pango_font_description_new());
    pango_font_description_set_family_static(font.get(), font_families);
    pango_font_description_set_weight(font.get(),
                                      content_.at("bold") == true ? PANGO_WEIGHT_BOLD : PANGO_WEIGHT_MEDIUM);
    pango_font_description_set_absolute_size(font.get(), size_ * PANGO_SCALE);
    pango_layout_set_font_description(layout_.get(), font.get());
  }

  void cut_to(double width) {
    pango_layout_set_width(layout_.get(), pango_units_from_double(width));
    pango_layout_set_ellipsize(layout_.get(), PANGO_ELLIPSIZE_END);
  }

  /// The end of a sponsor's text is where its warning is, so it is never cut.
  void wrap_in(const rectangle& slot) {
    pango_layout_set_width(layout_.get(), pango_units_from_double(slot.width));
    pango_layout_set_wrap(layout_.get(), PANGO_WRAP_WORD_CHAR);
    pango_layout_set_alignment(layout_.get(), PANGO_ALIGN_CENTER);
    int size = largest_wrapped_size + 1;
    for (bool fits = false; !fits && size > 4;) {
      set_font(--size / content_.at("size").get<double>());
      fits = extents().height <= slot.height;
    }
    if (size < smallest_legible_size) {
      band_.flaw =
          "Its text is too long to be read in its band, which holds about 120 letters, or 70 beside a wide "
          "logo. "
          "Shorten the text, or go without the logo.";
    }
  }

  [[nodiscard]] PangoRectangle extents() const {
    PangoRectangle logical{};
    pango_layout_get_pixel_extents(layout_.get(), nullptr, &logical);
    return logical;
  }

  const band_context& band_;
  const nlohmann::json& content_;
  owned<PangoLayout, g_object_unref> layout_;
  double size_ = 0;
};

}  // namespace

std::unique_ptr<item> make_text(const band_context& band, const nlohmann::json& content) {
  return std::make_unique<text>(band, content);
}

}  // namespace touchline::painter
