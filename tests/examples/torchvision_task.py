"""The X-ray example's Task on torchvision's models. The example's directory must be on the path."""

from torchvision import models
from xray_task import ChestXrayTask


class TorchvisionTask(ChestXrayTask):
    def build_unsplit_model(self):
        settings, class_count = self.settings, len(self.settings.classes)
        if settings.architecture.startswith("vit_tiny"):  # The smallest named one has 86 million parameters.
            return models.VisionTransformer(settings.image_size, 16, 4, 3, 192, 768, num_classes=class_count)
        return models.get_model(settings.architecture, num_classes=class_count)
